package backup

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func TestRestoreIntoAFullNodeFailsBeforeItsTimeout(t *testing.T) {
	options := Options{Timeout: time.Hour}
	for code, expected := range map[api.Code]time.Duration{api.CodeMemoryFull: shortageRetryTimeout, api.CodeDiskFull: shortageRetryTimeout, api.CodeShardMissing: time.Hour} {
		if actual := options.getRetryTimeout(storageNode{}.wrapError(api.Errorf(code, "refused"))); actual != expected {
			t.Errorf("%s is retried for %v, expected %v", code, actual, expected)
		}
	}
}
