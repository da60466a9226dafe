package audit

import (
	"net/http"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// addWeightsOps settles two items, and a viewer whose weights are 2 for "b" and 1 for "c".
func (f *fixture) addWeightsOps() *fixture {
	for _, op := range []api.Op{
		{ID: "i1", Set: map[string]any{history.FieldTopics: []string{"b", "c"}}}, {ID: "i2", Set: map[string]any{history.FieldTopics: []string{"c"}}},
		{ID: "u", OpID: "1", IncrementWeights: map[string]map[string]float64{history.FieldInterests: {"a": 1}}},
		{ID: "u", OpID: "2", Set: map[string]any{history.FieldInterests: map[string]float64{"b": 2}}},
		{ID: "u", OpID: "3", IncrementWeights: map[string]map[string]float64{history.FieldInterests: {"c": 1}}},
		{ID: "u", OpID: "1", IncrementWeights: map[string]map[string]float64{history.FieldInterests: {"a": 1}}},
	} {
		f.addExchange(history.KindWriteWeights, api.WriteRequest{Ops: []api.Op{op}}, http.StatusOK, api.WriteResponse{})
	}
	f.advanceSeconds(6)
	return f
}

func (f *fixture) addWeightsRead(weights map[string]float64) {
	response := api.EntityResponse{Fields: api.Fields{history.FieldInterests: encodeJSON(weights)}}
	f.addExchange(history.KindGetWeights, nil, http.StatusOK, response).Exchange.Path = "/entities/u"
}

func (f *fixture) addWeightedPage(hits ...api.Hit) {
	request := api.QueryRequest{Limit: 2, Viewer: &api.Viewer{ID: "u"}, Sources: []api.Source{{Boost: 2}}}
	f.addExchange(history.KindQueryWeights, request, http.StatusOK, api.QueryResponse{Hits: hits})
}
