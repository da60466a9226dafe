package client

import (
	"bytes"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json/jsontext"
)

// maxOpDepth leaves room for the body's object and its array of ops.
const maxOpDepth = api.MaxNestingDepth - 2

// exceedsMaxOpDepth reports whether a router would refuse every batch that has the encoded op.
func exceedsMaxOpDepth(encoded []byte) bool {
	if bytes.Count(encoded, []byte("["))+bytes.Count(encoded, []byte("{")) <= maxOpDepth {
		return false
	}
	for decoder := jsontext.NewDecoder(bytes.NewReader(encoded)); decoder.StackDepth() <= maxOpDepth; {
		if _, err := decoder.ReadToken(); err != nil {
			return false
		}
	}
	return true
}
