package router

import (
	"cmp"
	"encoding/json"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// schemaCheckTimeout leaves the search for the schema leader its time within the 3 s in which a refusal is due.
const schemaCheckTimeout = 200 * time.Millisecond

// CheckSchema refuses a schema for whose indexes a storage node lacks the memory. A node that does
// not answer has no say, and a definition that is invalid is left for the schema leader to refuse.
// pending lists the collection's definitions of rank profiles that are still being indexed.
func (r *Router) CheckSchema(name string, definition api.Schema) (pending []schema.DefinitionID, refusal *api.Error) {
	state := r.Meta.Current()
	evolved, err := state.Catalog.Evolve(name, definition, nil)
	if err != nil || evolved.Version == state.Catalog.Version || state.Catalog.FindCollection(name) == nil {
		return nil, nil
	}
	body, err := json.Marshal(evolved.FindCollection(name))
	if err != nil {
		return nil, api.Errorf(api.CodeInternal, "encode collection %q: %v", name, err)
	}
	replies := make([]storageapi.CheckSchemaReply, len(state.Map.Nodes))
	var calls sync.WaitGroup
	for index, node := range state.Map.Nodes {
		if node.HasRole(shardmap.RoleStorage) && !r.tracker.IsUnreachable(node.ID) {
			calls.Go(func() {
				_ = r.callJSON(node.ID, storageapi.MethodCheckSchema, body, schemaCheckTimeout, &replies[index])
			})
		}
	}
	calls.Wait()
	indexedNodeCounts := map[schema.DefinitionID]int{}
	for _, reply := range replies {
		refusal = cmp.Or(refusal, reply.Refusal)
		for _, id := range reply.Indexed {
			indexedNodeCounts[id]++
		}
	}
	return state.Catalog.FindCollection(name).ListPendingDefinitions(indexedNodeCounts), refusal
}
