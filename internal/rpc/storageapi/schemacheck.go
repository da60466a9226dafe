package storageapi

import (
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// CheckSchemaReply is a storage node's assessment of the next version of a collection.
type CheckSchemaReply struct {
	Refusal *api.Error `json:"refusal,omitempty"`
	// Indexed lists the collection's definitions of rank profiles that the node has finished indexing.
	Indexed []schema.DefinitionID `json:"indexed,omitempty"`
}
