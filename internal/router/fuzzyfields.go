package router

import (
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// recordIndexing notes a node that has refused a query with prefixes or typos, because it is still indexing a field for those.
func (a *Answer) recordIndexing(reply *storageapi.QueryReply) {
	if reply.Refusal == storageapi.RefusalProfileNotReady && a.query != nil && len(a.query.Plan.TextMatch.FuzzyFields) > 0 {
		a.hasMetIndexingNode = true
	}
}

// refuseIfIndexing replaces an answer that lacks the shards of such a node with an error. All nodes index a field at the
// same time, so the answer would be blank. The query was an error before the field became fuzzy, and stays one until it works.
func (a *Answer) refuseIfIndexing() {
	if a.hasMetIndexingNode && !a.Missing.IsEmpty() && a.Refusal == nil {
		a.Refusal = api.Errorf(api.CodeIndexNotReady, `a storage node is still indexing a fuzzy field or the rank profile; retry, or leave "prefix" and "typos" out of "text_match"`)
	}
}
