package localpath

import "testing"

func TestCheckRefusesOnlyURLs(t *testing.T) {
	for _, url := range []string{"s3://b/k", "S3://b", "s3:/b", "s3:b", " gs://b", "https://h/f", "file:///tmp/f", "s3a://b", "git+ssh://h", "user@host:/backups"} {
		if Check(url) == nil {
			t.Errorf("Check(%q) = nil, expected an error", url)
		}
	}
	for _, path := range []string{"", "-", "./s3://b", "/s3:/b", "backup-12:00", "2027-01-31T08:00/a", "a/b:/c", "C:/data", "s3"} {
		if err := Check(path); err != nil {
			t.Errorf("Check(%q) = %v, expected nil", path, err)
		}
	}
}
