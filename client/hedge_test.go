package client

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

// respondAfter calls handler once isReleased is closed.
func respondAfter(isReleased <-chan struct{}, handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		io.Copy(io.Discard, request.Body)
		select {
		case <-isReleased:
			handler(writer, request)
		case <-request.Context().Done():
		}
	}
}

func TestOverdueReadIsAnsweredByAnotherRouter(t *testing.T) {
	stall, options := respondAfter(t.Context().Done(), abortConnection), Options{ReadTimeoutMargin: time.Hour}
	if answer, err := newTestClient(t, options, stall, respondWith(http.StatusOK, completeAnswer)).Query(t.Context(), api.QueryRequest{}); err != nil || len(answer.Hits) != 1 {
		t.Errorf("Query returned %+v and %v, expected one hit", answer, err)
	}
	if entity, err := newTestClient(t, options, stall, respondWithError(api.CodeEntityNotFound)).GetEntity(t.Context(), "videos", "v1", 0); err != nil || entity.Fields != nil {
		t.Errorf("GetEntity returned %+v and %v, expected no fields", entity, err)
	}
}

func TestFailedHedgeDoesNotReplaceTheAnswer(t *testing.T) {
	for _, fail := range []http.HandlerFunc{respondWithError(api.CodeOverloaded), abortConnection, respondWith(http.StatusOK, blankAnswer)} {
		isReleased := make(chan struct{})
		failAndRelease := func(writer http.ResponseWriter, request *http.Request) {
			time.AfterFunc(20*time.Millisecond, func() { close(isReleased) })
			fail(writer, request)
		}
		client := newTestClient(t, Options{ReadTimeoutMargin: time.Hour}, respondAfter(isReleased, respondWith(http.StatusOK, completeAnswer)), failAndRelease)
		if _, err := client.Query(t.Context(), api.QueryRequest{}); err != nil {
			t.Error(err)
		}
	}
}

func TestReadIsNotHedgedToAnotherRegion(t *testing.T) {
	var remoteCount atomic.Int64
	remoteURL := startServer(t, func(http.ResponseWriter, *http.Request) { remoteCount.Add(1) })
	isReleased := make(chan struct{})
	time.AfterFunc(200*time.Millisecond, func() { close(isReleased) })
	client := newTestClient(t, Options{FallbackURLs: []string{remoteURL}, ReadTimeoutMargin: time.Hour}, respondAfter(isReleased, respondWith(http.StatusOK, completeAnswer)))
	if _, err := client.Query(t.Context(), api.QueryRequest{}); err != nil || remoteCount.Load() != 0 {
		t.Errorf("error %v and %d requests to the other region, expected neither", err, remoteCount.Load())
	}
}

func TestRefusingRouterAttractsNoReads(t *testing.T) {
	client, refusedCount := newTestClient(t, Options{}, respondWithError(api.CodeOverloaded), respondWith(http.StatusOK, completeAnswer)), 0
	for range 200 {
		if _, err := client.Query(t.Context(), videoQuery); err != nil {
			refusedCount++
		}
	}
	if refusedCount == 0 || refusedCount > 20 {
		t.Errorf("%d of 200 reads were refused, expected 1 to 20", refusedCount)
	}
}

// blankAnswer is what a router that is cut off from every storage node returns at once.
const blankAnswer = `{"hits": [], "degraded": true, "missing_shards": [0, 1]}`

func TestCutOffRouterAttractsNoReads(t *testing.T) {
	var blankCount atomic.Int64
	client := newTestClient(t, Options{}, func(writer http.ResponseWriter, request *http.Request) {
		blankCount.Add(1)
		respondWith(http.StatusOK, blankAnswer)(writer, request)
	}, respondWith(http.StatusOK, completeAnswer))
	for index := range 200 {
		if _, err := client.Query(t.Context(), api.QueryRequest{DeadlineMS: 60_000}); err != nil && index == 0 {
			t.Errorf("the first read returned %v, expected the answer to its hedge", err)
		}
	}
	if count := blankCount.Load(); count == 0 || count > 20 {
		t.Errorf("the cut-off router got %d of 200 reads, expected 1 to 20", count)
	}
}

func TestBlankAnswerIsNotReplacedByARefusal(t *testing.T) {
	isReleased := make(chan struct{})
	client := newTestClient(t, Options{ReadTimeoutMargin: time.Hour}, respondAfter(isReleased, respondWithError(api.CodeOverloaded)), func(writer http.ResponseWriter, request *http.Request) {
		time.AfterFunc(20*time.Millisecond, func() { close(isReleased) })
		respondWith(http.StatusOK, blankAnswer)(writer, request)
	})
	if answer, err := client.Query(t.Context(), api.QueryRequest{}); answer == nil {
		t.Errorf("Query returned only %v, expected the degraded answer", err)
	}
}
