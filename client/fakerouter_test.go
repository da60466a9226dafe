package client

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

// entityState is the state that the test ops change.
type entityState struct {
	caption string
	views   int64
}

// fakeRouter applies writes in arrival order, and discards copies of an op_id as a storage node does.
// With faults set, it fails requests and single ops at random, before or after applying them.
// Like a router, once it has refused an op it refuses the batch's later sets of that entity.
type fakeRouter struct {
	mutex       sync.Mutex
	faults      *rand.Rand
	clockOffset time.Duration
	entities    map[string]entityState
	opIDs       map[string]bool
	requests    []api.WriteRequest
}

func newFakeRouter() *fakeRouter {
	return &fakeRouter{entities: map[string]entityState{}, opIDs: map[string]bool{}}
}

func (f *fakeRouter) applyOp(op api.Op) {
	if op.OpID != "" && f.opIDs[op.OpID] {
		return
	}
	f.opIDs[op.OpID] = true
	state := f.entities[op.ID]
	if caption, isSet := op.Set["caption"]; isSet {
		state.caption = caption.(string)
	}
	state.views += op.Increment["views"]
	f.entities[op.ID] = state
}

// drawFault spares every third request, so that resends end.
func (f *fakeRouter) drawFault() bool {
	return f.faults != nil && len(f.requests)%3 != 0 && f.faults.IntN(6) == 0
}

func (f *fakeRouter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set(api.HeaderTime, fmt.Sprint(time.Now().Add(f.clockOffset).UnixMilli()))
	if request.Method == http.MethodGet {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var batch api.WriteRequest
	if err := json.NewDecoder(request.Body).Decode(&batch); err != nil || len(batch.Ops) > api.MaxBatchOps || request.ContentLength > api.MaxBodyBytes {
		respondWithError(api.CodeInvalidRequest)(writer, request)
		return
	}
	f.requests = append(f.requests, batch)
	answer := api.WriteResponse{Error: api.Errorf(api.CodeUnknownCollection, "unknown collection")}
	for index, op := range batch.Ops {
		if op.Collection != "videos" {
			answer.Failures = append(answer.Failures, api.WriteFailure{Index: index, Outcome: api.OutcomeRefused, Code: api.CodeUnknownCollection})
		}
	}
	if answer.Failures == nil {
		answer = f.applyBatch(batch.Ops)
	}
	if f.drawFault() {
		panic(http.ErrAbortHandler)
	}
	if answer.Error != nil {
		writer.WriteHeader(answer.Error.Code.HTTPStatus())
	}
	json.NewEncoder(writer).Encode(answer)
}

func (f *fakeRouter) applyBatch(ops []api.Op) api.WriteResponse {
	answer := api.WriteResponse{Token: fmt.Sprintf("%016x", len(f.requests))}
	isRefused := map[string]bool{}
	for index, op := range ops {
		failure := api.WriteFailure{Index: index, Outcome: api.OutcomeRefused, Code: api.CodeTimeout, Retryable: true}
		if f.drawFault() || isRefused[op.ID] && op.Set != nil {
			isRefused[op.ID] = true
		} else {
			f.applyOp(op)
			failure.Outcome = api.OutcomeUnknown
			if !f.drawFault() {
				answer.Acknowledged++
				continue
			}
		}
		answer.Error, answer.Failures = api.Errorf(api.CodeTimeout, "timeout"), append(answer.Failures, failure)
	}
	return answer
}

func respondWith(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		fmt.Fprint(writer, body)
	}
}

func respondWithError(code api.Code) http.HandlerFunc {
	return respondWith(code.HTTPStatus(), fmt.Sprintf(`{"error": {"code": %q, "message": "injected"}}`, code))
}

// handleWritesWith answers /readyz, and passes other requests to handler.
func handleWritesWith(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/readyz" {
			handler(writer, request)
		}
	}
}

func abortConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// newTestClient adds one router for each handler to options.URLs.
func newTestClient(t *testing.T, options Options, handlers ...http.HandlerFunc) *Client {
	t.Helper()
	for _, handler := range handlers {
		options.URLs = append(options.URLs, startServer(t, handler))
	}
	client, err := New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func newView(id string) api.Op {
	return api.Op{Collection: "videos", ID: id, Increment: map[string]int64{"views": 1}}
}

// generateOps returns sets, increments and ops with both, and the state that they give in order.
func generateOps(random *rand.Rand, count int) ([]api.Op, map[string]entityState) {
	ops, reference := make([]api.Op, count), newFakeRouter()
	for index := range ops {
		ops[index] = newView(fmt.Sprint("v", random.IntN(count/4)))
		if kind := random.IntN(3); kind > 0 {
			ops[index].Set = map[string]any{"caption": fmt.Sprint(index)}
			if kind == 2 {
				ops[index].Increment = nil
			}
		}
		reference.applyOp(ops[index])
	}
	return ops, reference.entities
}
