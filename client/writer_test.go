package client

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json/jsontext"
)

func TestAddContinuesAfterAReportedFailure(t *testing.T) {
	router := newFakeRouter()
	writer := newTestClient(t, Options{}, router.ServeHTTP).NewWriter(t.Context(), WriterOptions{})
	invalid := api.Op{Collection: "absent", ID: "v1"}
	if err := errors.Join(writer.Add(invalid), writer.Add(invalid)); err != nil {
		t.Fatal(err)
	}
	for index := range 2 {
		if err := writer.Flush(); GetCode(err) != api.CodeUnknownCollection {
			t.Errorf("Flush %d = %v, expected unknown_collection", index, err)
		}
	}
	view := newView("v1")
	for index := range 3 {
		if err := writer.Add(view); err != nil {
			t.Fatalf("Add %d after a reported failure = %v, expected no error", index, err)
		}
		// With an *OpError, a caller would resend the view under the invalid op's id.
		err := writer.Flush()
		if _, hasOpError := errors.AsType[*OpError](err); hasOpError || !errors.Is(err, ErrEarlierFailure) {
			t.Errorf("Flush %d = %v, expected ErrEarlierFailure without an *OpError", index, err)
		}
	}
	if views := router.entities["v1"].views; views != 3 {
		t.Errorf("views = %d, expected 3", views)
	}
	if err := errors.Join(writer.Add(invalid), writer.Flush()); err == nil || errors.Is(err, ErrEarlierFailure) {
		t.Errorf("error after a new failure = %v, expected that failure", err)
	}
	if err := writer.Close(); GetCode(err) != api.CodeUnknownCollection {
		t.Errorf("Close = %v, expected unknown_collection", err)
	}
}

func TestOnlyTheResendOfAFailedOpEndsItsFailure(t *testing.T) {
	router := newFakeRouter()
	var isRefusing atomic.Bool
	writer := newTestClient(t, Options{}, func(response http.ResponseWriter, request *http.Request) {
		if isRefusing.Load() {
			response.WriteHeader(http.StatusForbidden)
			return
		}
		router.ServeHTTP(response, request)
	}).NewWriter(t.Context(), WriterOptions{})
	defer writer.Close()
	for round := range 2 { // In round 0, the client has no sample of the clock, so the op has no attempt.
		op := api.Op{Collection: "videos", ID: "v1", Increment: map[string]int64{"views": 1, "a": 1, "b": 1, "c": 1}}
		isRefusing.Store(true)
		failure, hasFailed := errors.AsType[*OpError](errors.Join(writer.Add(op), writer.Flush()))
		if !hasFailed {
			t.Fatalf("round %d: no *OpError, expected the refusal", round)
		}
		isRefusing.Store(false)
		otherContent := newView("v2")
		otherContent.OpID = failure.OpID
		if err := errors.Join(writer.Add(op), writer.Add(otherContent), writer.Flush()); !errors.Is(err, ErrEarlierFailure) {
			t.Errorf("round %d: error after other events = %v, expected ErrEarlierFailure", round, err)
		}
		op.OpID = failure.OpID
		if err := errors.Join(writer.Add(op), writer.Flush()); err != nil {
			t.Errorf("round %d: error after the resend = %v, expected none", round, err)
		}
	}
}

func TestWriterRefusesADeeplyNestedOpAlone(t *testing.T) {
	writer := newTestClient(t, Options{}, newFakeRouter().ServeHTTP).NewWriter(t.Context(), WriterOptions{})
	defer writer.Close()
	for depth, expected := range map[int]api.Code{api.MaxNestingDepth - 4: "", api.MaxNestingDepth - 3: api.CodeLimitExceeded} {
		value := jsontext.Value(strings.Repeat("[", depth) + strings.Repeat("]", depth))
		if err := writer.Add(api.Op{Collection: "videos", ID: "[[[", Set: map[string]any{"extra": value}}); GetCode(err) != expected {
			t.Errorf("depth %d: error = %v, expected the code %q", depth, err, expected)
		}
	}
}

func TestFlushOfAnotherGoroutineHidesNoFailure(t *testing.T) {
	writer := newTestClient(t, Options{}, newFakeRouter().ServeHTTP).NewWriter(t.Context(), WriterOptions{})
	if err := errors.Join(writer.Add(newView("v1")), writer.Flush(), writer.Add(api.Op{Collection: "absent", ID: "v1"})); err != nil {
		t.Fatal(err)
	}
	var other sync.WaitGroup
	other.Go(func() {
		if writer.Flush() == nil || writer.Add(newView("v1")) != nil || writer.Flush() == nil {
			t.Error("expected the failure in each Flush of the other goroutine")
		}
	})
	other.Wait()
	for _, finish := range []func() error{writer.Flush, writer.Close} {
		if err := finish(); GetCode(err) != api.CodeUnknownCollection {
			t.Errorf("error = %v, expected unknown_collection", err)
		}
	}
}

func TestProducerReportsOnlyItsOwnFailuresOnce(t *testing.T) {
	router := newFakeRouter()
	writer := newTestClient(t, Options{}, router.ServeHTTP).NewWriter(t.Context(), WriterOptions{})
	failing, other := writer.NewProducer(), writer.NewProducer()
	if err := errors.Join(failing.Add(api.Op{Collection: "absent", ID: "v1"}), other.Flush(), other.Add(newView("v1")), other.Flush(), writer.Flush()); err != nil {
		t.Fatalf("error of the other callers = %v, expected none", err)
	}
	if err := failing.Flush(); GetCode(err) != api.CodeUnknownCollection {
		t.Errorf("Flush = %v, expected unknown_collection", err)
	}
	if err := errors.Join(failing.Add(newView("v1")), failing.Flush(), writer.Close()); err != nil || router.entities["v1"].views != 2 {
		t.Errorf("error = %v with %d views, expected none and 2", err, router.entities["v1"].views)
	}
}
