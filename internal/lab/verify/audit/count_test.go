package audit

import (
	"net/http"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// addCountedQuery follows the fixture's only entity by 6 s, and shows it.
func (f *fixture) addCountedQuery(count api.Count) {
	f.advanceSeconds(6)
	answer := newAnswer(0o1, "v0")
	answer.Count = &count
	f.addExchange(history.KindQuery, api.QueryRequest{Sources: []api.Source{{In: api.Values("g")}}, Limit: 1, Count: true}, http.StatusOK, answer)
}

// addExplainedQuery shows the fixture's only entity, and not the id "unwritten".
func (f *fixture) addExplainedQuery(omitted ...api.Omission) {
	answer := newAnswer(0o1, "v0")
	answer.Omitted = append([]api.Omission{}, omitted...)
	f.addExchange(history.KindQuery, api.QueryRequest{IDs: []string{entityID, "unwritten"}, Limit: 1, Explain: true}, http.StatusOK, answer)
}
