package router

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// schemaCheckTimeout leaves the search for the schema leader its time within the 3 s in which a refusal is due.
const schemaCheckTimeout = 200 * time.Millisecond

const (
	// maxIndexWait is below the clients' timeout of a request.
	maxIndexWait      = 10 * time.Second
	indexPollInterval = 50 * time.Millisecond
)

// CheckSchema refuses a schema for whose indexes a storage node lacks the memory. A node that does
// not answer has no say, and a definition that is invalid is left for the schema leader to refuse.
// pending lists the collection's definitions of rank profiles that are still being indexed.
func (r *Router) CheckSchema(name string, definition api.Schema) (pending []schema.DefinitionID, refusal *api.Error) {
	state := r.Meta.Current()
	evolved, err := state.Catalog.Evolve(name, definition, nil)
	if err != nil || evolved.Version == state.Catalog.Version {
		return nil, nil
	}
	replies, silentNodeCount := r.collectSchemaChecks(evolved.FindCollection(name))
	indexedNodeCounts := map[schema.DefinitionID]int{}
	for _, reply := range replies {
		refusal = cmp.Or(refusal, reply.Refusal)
		for _, id := range reply.Indexed {
			indexedNodeCounts[id]++
		}
	}
	if current := state.Catalog.FindCollection(name); current != nil {
		pending = current.ListPendingDefinitions(indexedNodeCounts, silentNodeCount)
	}
	return pending, refusal
}

// collectSchemaChecks returns the replies of the reachable storage nodes, and the number that timed out.
func (r *Router) collectSchemaChecks(collection *schema.Collection) (replies []storageapi.CheckSchemaReply, silentNodeCount int) {
	body, _ := json.Marshal(collection) // Its numbers are finite.
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range r.Meta.Current().Map.Nodes {
		if !node.HasRole(shardmap.RoleStorage) || r.tracker.IsUnreachable(node.ID) {
			continue
		}
		calls.Go(func() {
			var reply storageapi.CheckSchemaReply
			err := r.callJSON(node.ID, storageapi.MethodCheckSchema, body, schemaCheckTimeout, &reply)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				replies = append(replies, reply)
			} else if errors.Is(err, transport.ErrTimeout) {
				silentNodeCount++
			}
		})
	}
	calls.Wait()
	return replies, silentNodeCount
}

// WaitForAddedProfiles returns once the reachable storage nodes have indexed the profiles of
// listAddedProfiles and any new fuzzy field, or after maxIndexWait. replaced is nil for a new collection.
func (r *Router) WaitForAddedProfiles(replaced, collection *schema.Collection) {
	if replaced == nil {
		return
	}
	var added []schema.DefinitionID
	for _, profile := range r.replacedDefaults.listAddedProfiles(replaced, collection, time.Now()) {
		added = append(added, profile.ID())
	}
	if !replaced.FuzzyFields.ContainsAll(collection.FuzzyFields) {
		added = append(added, schema.NewFuzzyDefinitionID(collection.FuzzyFields))
	}
	if len(added) == 0 {
		return
	}
	isIndexing := func(reply storageapi.CheckSchemaReply) bool {
		return slices.ContainsFunc(added, func(id schema.DefinitionID) bool { return !slices.Contains(reply.Indexed, id) })
	}
	for start := time.Now(); time.Since(start) < maxIndexWait; time.Sleep(indexPollInterval) {
		if replies, silentNodeCount := r.collectSchemaChecks(collection); silentNodeCount == 0 && !slices.ContainsFunc(replies, isIndexing) {
			return
		}
	}
}
