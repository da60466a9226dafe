package client

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

// newLossyClient returns a client whose writes router applies, and whose responses are lost.
func newLossyClient(t *testing.T, router *fakeRouter) *Client {
	return newTestClient(t, Options{RetryTimeout: time.Nanosecond}, handleWritesWith(func(writer http.ResponseWriter, request *http.Request) {
		router.ServeHTTP(writer, request)
		abortConnection(writer, request)
	}))
}

func TestStoredOpIDServesOneSuccessfulCall(t *testing.T) {
	router := newFakeRouter()
	reliable, lossy := newTestClient(t, Options{}, router.ServeHTTP), newLossyClient(t, router)
	writeOps := func(client *Client, ops ...api.Op) {
		if err := client.Write(t.Context(), ops...); (err != nil) != (client == lossy) {
			t.Errorf("write of %s: error = %v, expected one only for a lost response", ops[0].ID, err)
		}
	}
	writeConcurrently := func(client *Client, ops []api.Op) {
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() { writeOps(client, ops...) })
		}
		calls.Wait()
	}
	for name, testCase := range map[string]struct {
		run           func(ops []api.Op)
		expectedViews int64
	}{
		"copies": {func(ops []api.Op) {
			writeOps(lossy, ops...)
			writeOps(lossy, ops[0])
			writeOps(reliable, ops[0])
			writeOps(reliable, ops[0], ops[0])
			writeOps(reliable, ops...)
		}, 4},
		"ops of the error of a call by value": {func(ops []api.Op) {
			failure, _ := errors.AsType[*WriteError](lossy.Write(t.Context(), ops[0]))
			failure, _ = errors.AsType[*WriteError](lossy.Write(t.Context(), failure.Ops...))
			writeOps(reliable, ops[0]) // The guard belongs to the other client.
			writeOps(reliable, failure.Ops...)
		}, 2},
		"saved with gob": {func(ops []api.Op) {
			writeOps(lossy, ops...)
			var buffer bytes.Buffer
			var saved []api.Op
			if err := errors.Join(gob.NewEncoder(&buffer).Encode(ops), gob.NewDecoder(&buffer).Decode(&saved)); err != nil {
				t.Fatal(err)
			}
			writeOps(reliable, saved...)
		}, 1},
		"goroutines": {func(ops []api.Op) {
			writeOps(lossy, ops...)
			writeConcurrently(reliable, ops)
		}, 8},
		"goroutines that all fail": {func(ops []api.Op) {
			writeConcurrently(lossy, ops)
			writeConcurrently(reliable, ops)
		}, 8},
		"changed copy": {func(ops []api.Op) {
			writeOps(lossy, ops...)
			changed := ops[0]
			changed.ID = "other"
			writeOps(reliable, changed)
			writeOps(reliable, ops...)
		}, 1},
		"Writer": {func(ops []api.Op) {
			writeOps(lossy, ops...)
			writer := reliable.NewWriter(t.Context(), WriterOptions{})
			if err := errors.Join(writer.Add(ops[0]), writer.Add(ops[0]), writer.Close()); err != nil {
				t.Error(err)
			}
		}, 2},
		"listed ops, then a new event": {func(ops []api.Op) {
			ops = append(slices.Repeat(ops, maxBatchOps+1), api.Op{Collection: "absent"})
			if err := reliable.Write(t.Context(), ops...); err == nil {
				t.Error("a write with an invalid op succeeded")
			}
			writeOps(reliable, ops[maxBatchOps])
			writeOps(reliable, ops[maxBatchOps-2:maxBatchOps+1]...)
		}, maxBatchOps + 4},
	} {
		testCase.run([]api.Op{newView(name)})
		if views := router.entities[name].views; views != testCase.expectedViews {
			t.Errorf("%s: views = %d, expected %d", name, views, testCase.expectedViews)
		}
	}
}

func TestRepeatedWriteWithoutIncrementKeepsItsPosition(t *testing.T) {
	router := newFakeRouter()
	client := newTestClient(t, Options{}, router.ServeHTTP)
	buildSet := func(caption string) []api.Op {
		return []api.Op{{Collection: "videos", ID: "v1", Set: map[string]any{"caption": caption}}}
	}
	earlier := buildSet("earlier")
	if err := newLossyClient(t, router).Write(t.Context(), earlier...); err == nil {
		t.Fatal("a write succeeded without a response")
	}
	err := errors.Join(client.Write(t.Context(), buildSet("later")...), client.Write(t.Context(), earlier...))
	if caption := router.entities["v1"].caption; err != nil || caption != "later" {
		t.Errorf("caption = %q and error = %v, expected the later caption", caption, err)
	}
}

func TestRepeatedWriteByValueIsRefused(t *testing.T) {
	router, isResponseLost := newFakeRouter(), true
	client := newTestClient(t, Options{RetryTimeout: time.Nanosecond}, handleWritesWith(func(writer http.ResponseWriter, request *http.Request) {
		router.mutex.Lock()
		shouldAbort := isResponseLost
		isResponseLost = false
		router.mutex.Unlock()
		if router.ServeHTTP(writer, request); shouldAbort {
			abortConnection(writer, request)
		}
	}))
	view := newView("v1")
	failure, _ := errors.AsType[*WriteError](client.Write(t.Context(), view))
	for range 2 {
		if err := client.Write(t.Context(), view); !errors.Is(err, ErrAmbiguousReuse) {
			t.Errorf("error = %v, expected ErrAmbiguousReuse", err)
		}
	}
	other := view
	other.ID = "v2"
	for _, ops := range [][]api.Op{{newView("v1")}, {other}, failure.Ops, {view}} {
		if err := client.Write(t.Context(), ops...); err != nil {
			t.Error(err)
		}
	}
	if views := router.entities["v1"].views; views != 3 {
		t.Errorf("views = %d, expected 3: the failed call, the new op, and the reuse after the repetition", views)
	}
}

func TestAcknowledgedOpWithoutAListedOneIsRefused(t *testing.T) {
	assignment := api.Op{Collection: "videos", ID: "v2", Set: map[string]any{"caption": "blocked"}}
	for _, outcomes := range []string{"ua", "ra"} {
		for _, ops := range [][]api.Op{{newView("v1"), assignment}, {deletion, assignment}, {deletion, newView("v1")}} {
			router := newFakeRouter()
			client := newTestClient(t, Options{}, router.ServeHTTP)
			opIDs := failWrite(t, ops, outcomes, time.Now())
			_, batchError := client.NewBatch(t.Context(), ops[1])
			if err := client.Write(t.Context(), ops[1]); !errors.Is(err, ErrAmbiguousReuse) || !errors.Is(batchError, ErrAmbiguousReuse) || len(router.requests) > 0 {
				t.Fatalf("errors %v and %v after %d requests, expected ErrAmbiguousReuse and none", err, batchError, len(router.requests))
			}
			ops[1].OpID = ""
			if err := client.Write(t.Context(), ops[1]); err != nil || router.opIDs[opIDs[1]] {
				t.Errorf("error = %v and op ids %v, expected a new event after OpID is cleared", err, router.opIDs)
			}
		}
	}
}

func TestDecodedOpIsRefusedAfterASuccess(t *testing.T) {
	router := newFakeRouter()
	client, ops := newTestClient(t, Options{}, router.ServeHTTP), []api.Op{newView("v1")}
	if newLossyClient(t, router).Write(t.Context(), ops...) == nil {
		t.Fatal("a write succeeded without a response")
	}
	var decoded []api.Op
	encoded, err := json.Marshal(ops)
	if err = errors.Join(err, json.Unmarshal(encoded, &decoded), client.Write(t.Context(), decoded...)); err != nil {
		t.Fatal(err)
	}
	if err := client.Write(t.Context(), decoded...); !errors.Is(err, ErrAmbiguousReuse) || decoded[0].OpID != ops[0].OpID || router.entities["v1"].views != 1 {
		t.Errorf("error = %v with the op id %q and %d views, expected ErrAmbiguousReuse, %q and 1", err, decoded[0].OpID, router.entities["v1"].views, ops[0].OpID)
	}
}

func TestAcknowledgedOpStaysAmbiguousWhileARepetitionMayBeInProgress(t *testing.T) {
	ops := []api.Op{newView("v0"), newView("v1"), newView("v2")}
	failWrite(t, ops[1:], "ua", time.Now())
	failWrite(t, ops[:2], "ua", time.Now()) // It acknowledges the listed op of the first call, and is incomplete itself.
	if _, err := prepareOps([]api.Op{ops[0], ops[2]}); !errors.Is(err, ErrAmbiguousReuse) {
		t.Errorf("after a failed resend: error = %v, expected ErrAmbiguousReuse", err)
	}
	client, ops := newTestClient(t, Options{}, newFakeRouter().ServeHTTP), []api.Op{newView("v0"), newView("v1"), newView("v2")}
	ops[1].OpID = NewOpID()
	failWrite(t, ops, "aau", time.Now())
	if err := client.Write(t.Context(), ops[1:]...); err != nil || !errors.Is(client.Write(t.Context(), ops[0]), ErrAmbiguousReuse) {
		t.Errorf("after a part with the caller's id: error = %v, expected none, and then ErrAmbiguousReuse", err)
	}
}

func TestCorrectedCallThatFailsAgainCanBeRepeatedWhole(t *testing.T) {
	ops := []api.Op{newView("v0"), newView("v1"), newView("v2")}
	failWrite(t, ops, "aur", time.Now())
	ops[2].ID = "corrected"
	expected := failWrite(t, ops, "aua", time.Now())
	if actual := failWrite(t, ops, "uuu", time.Now()); !slices.Equal(actual, expected) {
		t.Errorf("op ids = %q, expected %q", actual, expected)
	}
}

// failWrite stores the op ids of a write of ops with one outcome for each: acknowledged, unknown or refused, by its initial.
func failWrite(t *testing.T, ops []api.Op, outcomes string, sentAt time.Time) (opIDs []string) {
	pending, err := prepareOps(ops)
	if err != nil {
		t.Fatal(err)
	}
	encodeAttempt("", "", listUnfinishedOps(pending), sentAt)
	for index, outcome := range outcomes {
		pending[index].isAcknowledged, pending[index].mayBeLogged = outcome == 'a', outcome != 'r'
		opIDs = append(opIDs, pending[index].opID)
	}
	storeOpIDs(ops, slices.Clone(ops), pending, sentAt)
	return opIDs
}

func TestCallsWithPartsOfAFailedWrite(t *testing.T) {
	for name, testCase := range map[string]struct {
		outcomes string
		calls    string // The indexes of each call's ops. Ops 0 to 2 increment, and op 3 is an assignment on the entity of op 0.
		expected string // With "-" for an op that gets a new id, and "!" for a refused call.
	}{
		"one op at a time":            {"uau", "0 1 2 1", "0 ! 2 !"},
		"a shared op, then all":       {"auu", "1 012", "1 !"},
		"listed ops, then a new call": {"uau", "0 2 012", "0 2 ---"},
		"listed prefix":               {"uaa", "0 012", "0 ---"},
		"refused op":                  {"ar", "01", "01"},
		"assignment alone":            {"auua", "3 3 0123", "! ! 0123"},
	} {
		router := newFakeRouter()
		client := newTestClient(t, Options{}, router.ServeHTTP)
		ops := []api.Op{newView("v0"), newView("v1"), newView("v2"), {Collection: "videos", ID: "v0", Delete: true}}[:len(testCase.outcomes)]
		opIDs, actual := failWrite(t, ops, testCase.outcomes, time.Now()), ""
		for _, call := range strings.Fields(testCase.calls) {
			var part []api.Op
			for _, digit := range call {
				part = append(part, ops[digit-'0'])
			}
			actual += " "
			if err := client.Write(t.Context(), part...); errors.Is(err, ErrAmbiguousReuse) {
				actual += "!"
				continue
			} else if err != nil {
				t.Fatal(err)
			}
			for _, op := range router.requests[len(router.requests)-1].Ops {
				actual += string("-0123"[1+slices.Index(opIDs, op.OpID)])
			}
		}
		if actual[1:] != testCase.expected {
			t.Errorf("%s: reused op ids =%s, expected %s", name, actual, testCase.expected)
		}
	}
}

func TestExpiredStoredOpIDIsRenewedOnlyIfItIsUnused(t *testing.T) {
	for outcomes, expected := range map[string]api.Code{"ru": "", "uu": api.CodeOpIDExpired} {
		ops := []api.Op{{Collection: "videos", ID: "v1", Set: map[string]any{"caption": 0}}, newView("v1")}
		expiredID := failWrite(t, ops, outcomes, time.Unix(1, 0))[0]
		client := newTestClient(t, Options{}, handleWritesWith(func(writer http.ResponseWriter, request *http.Request) {
			if body, _ := io.ReadAll(request.Body); strings.Contains(string(body), expiredID) {
				respondWith(400, `{"error": {"code": "op_id_expired"}, "failures": [{"index": 0, "code": "op_id_expired", "outcome": "refused"}]}`)(writer, request)
			} else {
				respondWith(200, `{"acknowledged": 1}`)(writer, request)
			}
		}))
		if err := client.Write(t.Context(), ops[0]); GetCode(err) != expected {
			t.Errorf("outcomes %s: error = %v, expected the code %q", outcomes, err, expected)
		}
	}
}

func TestFailedResendOfCopiesIsRepeatedWhole(t *testing.T) {
	view := []api.Op{newView("v1")}
	failWrite(t, view, "u", time.Now())
	failWrite(t, slices.Repeat(view, 3), "auu", time.Now())
	expected := failWrite(t, slices.Repeat(view, 2), "au", time.Now())
	if actual := failWrite(t, slices.Repeat(view, 2), "uu", time.Now()); !slices.Equal(actual, expected) {
		t.Errorf("op ids = %q, expected %q", actual, expected)
	}
}

func TestWriterResendsOnlyTheListedOpsOfAFailedWrite(t *testing.T) {
	router, ops := newFakeRouter(), []api.Op{newView("v0"), newView("v1"), newView("v2")}
	writer, opIDs := newTestClient(t, Options{}, router.ServeHTTP).NewWriter(t.Context(), WriterOptions{}), failWrite(t, ops, "aua", time.Now())
	for index, op := range ops {
		if err := errors.Join(writer.Add(op), writer.Flush()); errors.Is(err, ErrAmbiguousReuse) != (index != 1) {
			t.Errorf("op %d: error = %v, expected ErrAmbiguousReuse only for an acknowledged op", index, err)
		}
	}
	if err := writer.Close(); err != nil || len(router.opIDs) != 1 || !router.opIDs[opIDs[1]] {
		t.Errorf("error = %v and op ids %v, expected only %s", err, router.opIDs, opIDs[1])
	}
}

func TestCallThatMayContinueARepetitionIsRefused(t *testing.T) {
	router := newFakeRouter()
	client := newTestClient(t, Options{}, router.ServeHTTP)
	ops := []api.Op{newView("v0"), newView("v1"), newView("v2")}
	failWrite(t, ops, "uaa", time.Now())
	for index, op := range append(ops, newView("v1")) {
		if err := client.Write(t.Context(), op); (err != nil) != (index == 1 || index == 2) {
			t.Errorf("op %d: error = %v, expected one only for an acknowledged op", index, err)
		}
	}
}

func TestPartThatFailsAgainKeepsItsPositionBeforeAnOpWithTheCallersID(t *testing.T) {
	reset := api.Op{Collection: "videos", ID: "v0", Set: map[string]any{"views": 0}}
	ops := []api.Op{reset, {Collection: "videos", ID: "v1", Delete: true}, newView("v0")}
	ops[2].OpID = DeriveOpID(time.Now(), "view")
	opIDs := failWrite(t, ops, "aua", time.Now())
	failWrite(t, ops[1:2], "u", time.Now())
	if pending, err := prepareOps(ops); err != nil || pending[0].opID != opIDs[0] {
		t.Errorf("the counter's set does not keep its op id; error %v", err)
	}
}
