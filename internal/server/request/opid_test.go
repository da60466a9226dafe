package request

import (
	"testing"

	"github.com/feeddb/feeddb/api"
)

func TestExpiredOpIDPrecedesSchemaErrors(t *testing.T) {
	for _, collection := range []string{"videos", "absent"} {
		body := `{"ops": [{"collection": "` + collection + `", "id": "v1", "increment": {"absent": 1}, "op_id": "00000000-0001-7000-8000-000000000000"}]}`
		_, _, err := new(WriteParser).Parse([]byte(body), newRules(t))
		errorCase{body, api.CodeOpIDExpired, "retry window"}.check(t, err)
	}
}
