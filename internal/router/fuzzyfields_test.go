package router

import (
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/server/request"
)

func TestOnlyAFuzzyQueryThatLacksAnIndexingNodeIsRefused(t *testing.T) {
	for name, testCase := range map[string]struct {
		fuzzyFields schema.FieldList
		refusal     storageapi.Refusal
		missing     shard.Set
		isRefused   bool
	}{
		"indexing":                 {schema.FieldList{1}, storageapi.RefusalProfileNotReady, shard.SetOf(2), true},
		"another replica answered": {schema.FieldList{1}, storageapi.RefusalProfileNotReady, shard.Set{}, false},
		"another cause":            {schema.FieldList{1}, storageapi.RefusalExpired, shard.SetOf(2), false},
		"whole words":              {nil, storageapi.RefusalProfileNotReady, shard.SetOf(2), false},
	} {
		answer := Answer{query: new(request.Query), Result: &routing.Result{}}
		answer.query.Plan.TextMatch.FuzzyFields, answer.Missing = testCase.fuzzyFields, testCase.missing
		answer.recordIndexing(&storageapi.QueryReply{Refusal: testCase.refusal})
		answer.refuseIfIndexing()
		if isRefused := answer.Refusal != nil && answer.Refusal.Code == api.CodeIndexNotReady; isRefused != testCase.isRefused {
			t.Errorf("%s: the refusal is %v, expected one: %t", name, answer.Refusal, testCase.isRefused)
		}
	}
}
