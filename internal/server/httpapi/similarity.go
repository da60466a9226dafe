package httpapi

import (
	"encoding/json"
	"strconv"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/vector"
	"github.com/feeddb/feeddb/internal/router"
	"github.com/feeddb/feeddb/internal/server/request"
)

// readTarget gives a query with "to_id" the vector of that item. The read counts toward the query's deadline.
func (s *Server) readTarget(e exchange, parsed *request.Query, caller router.Caller) *api.Error {
	collection, similarity := e.state.Catalog.Collection(parsed.Plan.Collection), &parsed.Plan.Similarity
	read := s.newEntityRead(collection, parsed.TargetID)
	read.HasFields, read.Fields = true, []schema.FieldID{similarity.Field}
	answer := s.Router.ReadEntity(read, collection.Retention, parsed.Deadline, caller)
	defer answer.Release()
	switch {
	case answer.Refusal != nil:
		return answer.Refusal
	case answer.IsRefused:
		return errScatterOverload
	case !answer.Missing.IsEmpty(), parsed.ExcludeStale && !answer.Stale.IsEmpty():
		return newMissingTargetError(parsed, len(e.state.Map.Shards))
	case len(answer.Hits) == 0:
		return api.Errorf(api.CodeEntityNotFound, "similarity.to_id is %q, but collection %q has no visible entity with that id", parsed.TargetID, collection.Name)
	}
	parsed.IsTargetStale, parsed.IsTargetRemote, parsed.TargetLag = !answer.Stale.IsEmpty(), !answer.Remote.IsEmpty(), answer.MaxLag
	return decodeTarget(parsed, &answer.Hits[0], collection.Fields[similarity.Field].Name)
}

// decodeTarget restores the stored vector, because quantizing its numbers again changes nothing.
func decodeTarget(parsed *request.Query, entity *query.Hit, fieldName string) *api.Error {
	var fields map[string][]float32
	err := json.Unmarshal(entity.JSON, &fields)
	if err == nil && fields[fieldName] == nil {
		return api.Errorf(api.CodeEntityNotFound, "similarity.to_id is %q, but that entity has no vector in field %q", parsed.TargetID, fieldName)
	}
	if err == nil {
		parsed.Plan.Similarity.Target, err = vector.AppendQuantized(nil, fields[fieldName])
	}
	if err != nil {
		return api.Errorf(api.CodeInternal, "a storage node returned a malformed vector for entity %q: %v", parsed.TargetID, err)
	}
	return nil
}

func newMissingTargetError(parsed *request.Query, shardCount int) *api.Error {
	return api.Errorf(api.CodeShardMissing, "shard %d, which holds the entity %q of similarity.to_id, is missing", shard.ForEntity(parsed.TargetID, shardCount), parsed.TargetID)
}

// appendSimilarityMembers appends the members that every answer to a query with a similarity has, each with a comma.
func appendSimilarityMembers(body []byte, answer *router.Answer) []byte {
	body = strconv.AppendBool(append(body, `"approximate":`...), answer.IsApproximate)
	return append(strconv.AppendBool(append(body, `,"similarity_used":`...), answer.HasTarget()), ',')
}
