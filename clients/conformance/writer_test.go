package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"

	"github.com/feeddb/feeddb/api"
)

// unavailableShard refuses the ops on the entity v1, as a router without a replica of its shard does, until enough other ops are acknowledged.
type unavailableShard struct {
	router           http.Handler
	remainingOpCount atomic.Int64
}

func (u *unavailableShard) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var write api.WriteRequest
	if request.URL.Path != "/v1/write" || u.remainingOpCount.Load() <= 0 {
		u.router.ServeHTTP(writer, request)
		return
	}
	if err := json.NewDecoder(request.Body).Decode(&write); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	refusal, ops := api.WriteResponse{Error: api.Errorf(api.CodeReplicasUnavailable, "no replica of the shard of v1")}, write.Ops
	write.Ops = nil
	for index, op := range ops {
		if op.ID == "v1" {
			refusal.Failures = append(refusal.Failures, api.WriteFailure{Index: index, Code: api.CodeReplicasUnavailable, Outcome: api.OutcomeRefused, Retryable: true})
		} else {
			write.Ops = append(write.Ops, op)
		}
	}
	response := httptest.NewRecorder()
	if len(write.Ops) > 0 {
		body, _ := json.Marshal(write) // It was decoded from JSON.
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		u.router.ServeHTTP(response, request)
	}
	if response.Code == http.StatusOK {
		u.remainingOpCount.Add(-int64(len(write.Ops)))
	}
	if response.Code == http.StatusOK && len(refusal.Failures) > 0 {
		response = httptest.NewRecorder()
		response.WriteHeader(api.CodeReplicasUnavailable.HTTPStatus())
		refusal.Acknowledged = len(write.Ops)
		_ = json.NewEncoder(response).Encode(refusal) // A recorder does not fail.
	}
	writer.WriteHeader(response.Code)
	_, _ = response.Body.WriteTo(writer) // The client resends if it gets no body.
}

// checkWriterWithUnavailableShard needs three requests of each partition to be acknowledged before the first op is.
func checkWriterWithUnavailableShard(s session) {
	const otherOpCount, opsPerCaption = 12_000, 500
	_, proxy := s.connectThroughProxy(true)
	shard := &unavailableShard{router: proxy}
	shard.remainingOpCount.Store(otherOpCount)
	server := httptest.NewServer(shard)
	defer server.Close()
	settings := s.getConnection("a")
	settings.URLs = []string{server.URL}
	var ops []api.Op
	for index := range otherOpCount {
		if index%opsPerCaption == 0 {
			ops = append(ops, newCaption(fmt.Sprint(index)), newView())
		}
		ops = append(ops, api.Op{ID: fmt.Sprint("other", index), Increment: map[string]int64{"views": 1}})
	}
	s.connect(settings).expectResult(call{Method: "write_each", Ops: append(ops, newCaption("last"))}, `[]`)
	s.expectVideo("last", otherOpCount/opsPerCaption)
}
