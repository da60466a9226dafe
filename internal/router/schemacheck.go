package router

import (
	"cmp"
	"encoding/json"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// schemaCheckTimeout leaves the search for the schema leader its time within the 3 s in which a refusal is due.
const schemaCheckTimeout = 200 * time.Millisecond

// CheckSchemaCapacity refuses a schema for whose indexes a storage node lacks the memory. A node that does
// not answer has no say, and a definition that is invalid is left for the schema leader to refuse.
func (r *Router) CheckSchemaCapacity(name string, definition api.Schema) *api.Error {
	state := r.Meta.Current()
	evolved, err := state.Catalog.Evolve(name, definition, nil)
	if err != nil || evolved.Version == state.Catalog.Version || state.Catalog.FindCollection(name) == nil {
		return nil
	}
	body, err := json.Marshal(evolved.FindCollection(name))
	if err != nil {
		return api.Errorf(api.CodeInternal, "encode collection %q: %v", name, err)
	}
	refusals := make([]*api.Error, len(state.Map.Nodes))
	var calls sync.WaitGroup
	for index, node := range state.Map.Nodes {
		if node.HasRole(shardmap.RoleStorage) && !r.tracker.IsUnreachable(node.ID) {
			calls.Go(func() {
				_ = r.callJSON(node.ID, storageapi.MethodCheckSchema, body, schemaCheckTimeout, &refusals[index])
			})
		}
	}
	calls.Wait()
	return cmp.Or(refusals...)
}
