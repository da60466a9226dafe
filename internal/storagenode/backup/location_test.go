package backup

import (
	"errors"
	"net/http"
	"testing"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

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

func TestOnlyTransientStatusesOfS3AreRetried(t *testing.T) {
	target := &bucket{retryTimeout: time.Second}
	for status, isTransient := range map[int]bool{403: false, 501: false, 507: false, 408: true, 429: true, 503: true, 520: true, 524: true} {
		response := &smithyhttp.Response{Response: &http.Response{StatusCode: status}}
		err := &awshttp.ResponseError{ResponseError: &smithyhttp.ResponseError{Response: response, Err: errors.New("unknown error")}}
		if timeout := target.getRetryTimeout(err); (timeout > 0) != isTransient {
			t.Errorf("status %d is retried for %v; expected it to be transient: %v", status, timeout, isTransient)
		}
	}
}
