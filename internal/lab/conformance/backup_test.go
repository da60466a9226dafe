package conformance

import (
	"fmt"
	"time"

	"github.com/feeddb/feeddb/api"
)

// checkBackup calls the storage node that holds one shard. Package backup tests complete restores.
func checkBackup(t tester) {
	t = t.createCollection("backup", videoSchema)
	t.applyOps(`"id": "v1", "set": {"live": true}`)
	t.waitForEqualDigests()
	shard := t.getShard("v1")
	replica := t.getDigests().Shards[shard].Replicas[0]
	for _, node := range t.cluster.Nodes() {
		if node.ID == replica.Node {
			t.url = node.URL
		}
	}
	sendCall := func(action, members string) reply {
		return t.sendRequest("POST", "/v1/backup/"+action, fmt.Sprintf(`{"shard": %d, %s}`, shard, members))
	}
	sendCall("digest", fmt.Sprintf(`"as_of": %q`, time.Now().Format(time.RFC3339))).expectJSON(200, `{}`)
	sendCall("digest", `"as_of": "1960-01-01T00:00:00Z"`).expectError(400, api.CodeInvalidValue, "as_of", "1960")
	sendCall("state", `"with_catalog": true`).expectJSON(200, `{"catalog": {"hash_key": [0, 0]}}`)
	sendCall("download", `"transfer_id": "first", "allow_stale": true`).expectJSON(200, `{"is_last": true}`)
	sendCall("upload", `"transfer_id": "absent", "offset": 1, "chunk": {"is_last": true}`).expectError(503, api.CodeTimeout, "absent")
}
