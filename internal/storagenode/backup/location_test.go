package backup

import "testing"

func TestLocationThatIsMeantAsNoDirectoryIsRefused(t *testing.T) {
	for path, isValid := range map[string]bool{
		"": false, "-": false, "~/backups": false, "minio:9000/backups": false, "10.0.0.5:9000/backups": false, "admin@vault:monday": false, "remote:bucket/monday": false,
		"monday": true, "./-": true, "./remote:bucket": true, "backup-12:00": true, "2027-01-31T08:00:00Z/shards": true, "/backups/a:b": true,
	} {
		if _, err := openLocation(t.Context(), &Options{Location: path}); (err == nil) != isValid {
			t.Errorf("the location %q gives the error %v; expected it to be valid: %v", path, err, isValid)
		}
	}
}
