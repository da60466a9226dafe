package client

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func TestResendsKeepOrderAndCountOnce(t *testing.T) {
	for name, writeOps := range map[string]func(*Client, []api.Op) error{
		"Write": func(client *Client, ops []api.Op) error { return client.Write(t.Context(), ops...) },
		"Writer": func(client *Client, ops []api.Op) (err error) {
			writer := client.NewWriter(t.Context(), WriterOptions{BatchSize: 20, Concurrency: 2})
			for _, op := range ops {
				err = errors.Join(err, writer.Add(op))
			}
			return errors.Join(err, writer.Close())
		},
	} {
		var runs sync.WaitGroup
		for seed := range uint64(50) {
			router := newFakeRouter()
			router.faults = rand.New(rand.NewPCG(seed, 0))
			ops, expected := generateOps(router.faults, 60)
			client := newTestClient(t, Options{}, router.ServeHTTP, router.ServeHTTP)
			runs.Go(func() {
				if err := writeOps(client, ops); err != nil || !maps.Equal(router.entities, expected) {
					t.Errorf("%s, seed %d: error %v, entities %v, expected %v", name, seed, err, router.entities, expected)
				}
			})
		}
		runs.Wait()
	}
}

func TestWriteSendsTheLatestToken(t *testing.T) {
	router := newFakeRouter()
	client := newTestClient(t, Options{}, router.ServeHTTP)
	for _, testCase := range []struct{ observed, expected string }{{"", ""}, {"", "0000000000000001"}, {"00000000000000f0", "00000000000000f0"}, {"", "00000000000000f0"}} {
		client.ObserveToken(testCase.observed)
		if err := client.Write(t.Context(), newView("v1")); err != nil {
			t.Fatal(err)
		}
		if after := router.requests[len(router.requests)-1].After; after != testCase.expected {
			t.Errorf("write %d: after = %q, expected %q", len(router.requests), after, testCase.expected)
		}
	}
}

func TestFailedWriteOfSeveralBatchesCanBeRepeated(t *testing.T) {
	router := newFakeRouter()
	client := newTestClient(t, Options{}, router.ServeHTTP)
	ops := slices.Repeat([]api.Op{newView("v1")}, api.MaxBatchOps+1)
	for index := range 17 {
		ops[index].Set = map[string]any{"caption": strings.Repeat("x", 1<<20)}
	}
	ops[len(ops)-1].Collection = "absent"
	if err := client.Write(t.Context(), ops...); GetCode(err) != api.CodeUnknownCollection {
		t.Fatalf("error = %v, expected unknown_collection", err)
	}
	ops[len(ops)-1].Collection = "videos"
	if err := client.Write(t.Context(), ops...); err != nil {
		t.Fatal(err)
	}
	if views := router.entities["v1"].views; views != int64(len(ops)) {
		t.Errorf("views = %d, expected %d", views, len(ops))
	}
}

func TestReusedOpsCountOnceForEachSuccessfulWrite(t *testing.T) {
	router := newFakeRouter()
	var isResponseLost atomic.Bool
	client := newTestClient(t, Options{RetryTimeout: time.Nanosecond}, func(writer http.ResponseWriter, request *http.Request) {
		router.ServeHTTP(writer, request)
		if isResponseLost.Load() {
			abortConnection(writer, request)
		}
	})
	ops := []api.Op{newView("v1"), newView("v2")}
	ops[1].OpID = NewOpID()
	for _, isLost := range []bool{false, false, true, true, false, false, false} {
		isResponseLost.Store(isLost)
		if err := client.Write(t.Context(), ops...); (err != nil) != isLost {
			t.Fatalf("error = %v, expected a failure: %t", err, isLost)
		}
	}
	if router.entities["v1"].views != 5 || router.entities["v2"].views != 1 {
		t.Errorf("entities = %v, expected 5 views of v1, and 1 of v2, which has the caller's op id", router.entities)
	}
}

func TestOpIDsAndExpiriesFollowTheClusterClock(t *testing.T) {
	for _, clockOffset := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		router := newFakeRouter()
		router.clockOffset = clockOffset
		client := newTestClient(t, Options{}, router.ServeHTTP)
		if err := client.Write(t.Context(), api.Op{Collection: "videos", ID: "v1", Delete: true}); err != nil {
			t.Fatal(err)
		}
		earliest, latest := time.Now().Add(clockOffset-time.Minute), time.Now().Add(clockOffset+time.Minute)
		_, expiry := client.order.planAttempt(0)
		if opID := router.requests[0].Ops[0].OpID; opID < DeriveOpID(earliest, "") || opID > DeriveOpID(latest, "") || expiry.Before(earliest) || expiry.After(latest) {
			t.Errorf("op id %s and expiry %v, expected times from %v to %v", opID, expiry, earliest, latest)
		}
	}
}

func TestWriteAppliesNothingWithAnInvalidOp(t *testing.T) {
	router := newFakeRouter()
	err := newTestClient(t, Options{}, router.ServeHTTP).Write(t.Context(), newView("v1"), api.Op{Collection: "absent", ID: "v2", Delete: true})
	writeError, _ := errors.AsType[*WriteError](err)
	if GetCode(err) != api.CodeUnknownCollection || len(writeError.Failures) != 2 || !errors.Is(writeError.Failures[0], ErrBatchAborted) {
		t.Errorf("error = %v, expected op 0 aborted and op 1 with unknown_collection", err)
	}
	if len(router.requests) != 1 || len(router.entities) != 0 {
		t.Errorf("%d requests changed %v, expected 1 request and no change", len(router.requests), router.entities)
	}
}

func TestWriteReportsTheOutcomeOfAllAttempts(t *testing.T) {
	var requestCount atomic.Int32
	abortThenRefuse := func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			abortConnection(writer, request)
		}
		respondWithError(api.CodeForbidden)(writer, request)
	}
	for name, testCase := range map[string]struct {
		handler      http.HandlerFunc
		retryTimeout time.Duration
		expected     api.Outcome
	}{
		"overloaded":            {respondWithError(api.CodeOverloaded), time.Millisecond, api.OutcomeRefused},
		"unauthorized":          {respondWithError(api.CodeUnauthorized), time.Hour, api.OutcomeRefused},
		"internal error":        {respondWithError(api.CodeInternal), time.Millisecond, api.OutcomeUnknown},
		"proxy error":           {respondWith(http.StatusBadGateway, "<html>"), time.Millisecond, api.OutcomeUnknown},
		"200 from another host": {respondWith(http.StatusOK, "{}"), time.Millisecond, api.OutcomeUnknown},
		"unknown, then refused": {abortThenRefuse, time.Hour, api.OutcomeUnknown},
	} {
		err := newTestClient(t, Options{RetryTimeout: testCase.retryTimeout}, handleWritesWith(testCase.handler)).Write(t.Context(), newView("v1"))
		if opError, ok := errors.AsType[*OpError](err); !ok || opError.Outcome != testCase.expected {
			t.Errorf("%s: error = %v, expected the outcome %s", name, err, testCase.expected)
		}
	}
}

func TestWriteThatNeverConnectedIsRefused(t *testing.T) {
	client := newTestClient(t, Options{RetryTimeout: time.Millisecond}, abortConnection)
	client.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	err := client.Write(t.Context(), newView("v1"))
	if opError, ok := errors.AsType[*OpError](err); !ok || opError.Outcome != api.OutcomeRefused || !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("error = %v, expected a refused op and a refused connection", err)
	}
}

func TestWriterFailsOnlyTheInvalidOp(t *testing.T) {
	router := newFakeRouter()
	writer := newTestClient(t, Options{}, router.ServeHTTP).NewWriter(t.Context(), WriterOptions{Concurrency: 1})
	router.mutex.Lock() // The ops accumulate behind the first request.
	for _, op := range append(slices.Repeat([]api.Op{newView("v1")}, 100), api.Op{Collection: "absent", ID: "v1"}, newView("v1")) {
		if err := writer.Add(op); err != nil {
			t.Error(err)
		}
	}
	router.mutex.Unlock()
	if err := writer.Flush(); GetCode(err) != api.CodeUnknownCollection {
		t.Errorf("Flush = %v, expected unknown_collection", err)
	}
	if views := router.entities["v1"].views; views != 101 || len(router.requests) > 3 {
		t.Errorf("%d views in %d requests, expected 101 in at most 3", views, len(router.requests))
	}
	if err := writer.Close(); GetCode(err) != api.CodeUnknownCollection {
		t.Errorf("Close = %v, expected unknown_collection", err)
	}
	if err := writer.NewProducer().Add(newView("v1")); !errors.Is(err, ErrWriterClosed) {
		t.Errorf("Add after Close = %v, expected ErrWriterClosed", err)
	}
}

func TestWriterFailsItsOpsWhenTheContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	writer := newTestClient(t, Options{RetryTimeout: time.Hour}, respondWithError(api.CodeOverloaded)).NewWriter(ctx, WriterOptions{})
	var result error
	if err := writer.AddFunc(newView("v1"), func(err error) { result = err }); err != nil {
		t.Fatal(err)
	}
	cancel()
	if err := writer.Close(); err != nil || !errors.Is(result, context.Canceled) {
		t.Errorf("Close = %v and the callback received %v, expected nil and context.Canceled", err, result)
	}
}

func TestInvalidTokenIsDiscarded(t *testing.T) {
	client := newTestClient(t, Options{}, respondWithError(api.CodeInvalidToken))
	client.ObserveToken("not a token")
	if err := client.Write(t.Context(), newView("v1")); GetCode(err) != api.CodeInvalidToken || client.AfterToken() != "" {
		t.Errorf("error = %v and token = %q, expected invalid_token and no token", err, client.AfterToken())
	}
}
