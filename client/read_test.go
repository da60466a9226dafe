package client

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"log"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

const completeAnswer = `{"hits": [{"id": "v1", "fields": {"views": 9223372036854775807}}], "degraded": false}`

var videoQuery = api.QueryRequest{Collection: "videos", DeadlineMS: 10_000}

func TestDegradedAnswerComesWithAnErrorUnlessAllowed(t *testing.T) {
	handler := respondWith(http.StatusOK, `{"hits": [{"id": "v1"}], "degraded": true, "missing_shards": [3], "reasons": ["timeout"]}`)
	for _, isAllowed := range []bool{false, true} {
		answer, err := newTestClient(t, Options{AllowDegraded: isAllowed}, handler).Query(t.Context(), videoQuery)
		if _, isReported := errors.AsType[*DegradedError](err); isReported == isAllowed || answer == nil || len(answer.Hits) != 1 {
			t.Errorf("AllowDegraded %t: answer %+v, error %v", isAllowed, answer, err)
		}
	}
}

func TestScrollPagesFollowsCursorsPastAShortDegradedPage(t *testing.T) {
	answers := map[string]string{
		"":  `{"hits": [{"id": "a"}, {"id": "b"}], "next_cursor": "1"}`,
		"1": `{"hits": [{"id": "c"}], "next_cursor": "2", "degraded": true, "missing_shards": [3]}`,
		"2": `{"hits": [{"id": "d"}], "next_cursor": "3"}`,
		"3": `{"hits": [{"id": "e"}], "next_cursor": "4"}`,
		"4": `{"hits": [], "next_cursor": "4"}`,
	}
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var query api.QueryRequest
		if json.NewDecoder(request.Body).Decode(&query) == nil && query.Cursor != nil {
			respondWith(http.StatusOK, answers[*query.Cursor]).ServeHTTP(writer, request)
		}
	})
	for _, testCase := range []struct {
		query       api.QueryRequest
		expectedIDs string
	}{
		{api.QueryRequest{}, "abcd"},
		{api.QueryRequest{Diversity: &api.Diversity{}}, "abcde"},
		{api.QueryRequest{Rerank: &api.Rerank{}}, "abcde"},
		{api.QueryRequest{Sources: []api.Source{{MaxHits: new(1)}}}, "abcde"},
	} {
		ids := ""
		testCase.query.Limit, testCase.query.DeadlineMS = 2, 10_000
		for page, err := range newTestClient(t, Options{}, handler).ScrollPages(t.Context(), testCase.query) {
			if page == nil {
				t.Fatal(err)
			}
			for _, hit := range page.Hits {
				ids += hit.ID
			}
		}
		if ids != testCase.expectedIDs {
			t.Errorf("ids = %q, expected %s", ids, testCase.expectedIDs)
		}
	}
}

func TestQueryFailsOverAndKeepsCountersExact(t *testing.T) {
	stall := func(_ http.ResponseWriter, request *http.Request) {
		io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}
	options := Options{FallbackURLs: []string{startServer(t, respondWith(http.StatusOK, completeAnswer))}, ReadTimeoutMargin: 2 * time.Second}
	client := newTestClient(t, options, abortConnection, respondWithError(api.CodeNotReady), stall)
	answer, err := client.Query(t.Context(), api.QueryRequest{Collection: "videos"})
	if err != nil {
		t.Fatal(err)
	}
	if views := answer.Hits[0].Fields.Int64("views"); views != math.MaxInt64 {
		t.Errorf("views = %d, expected %d", views, int64(math.MaxInt64))
	}
}

func TestQueryIsNotRepeatedAfterOverload(t *testing.T) {
	client := newTestClient(t, Options{}, respondWithError(api.CodeOverloaded), respondWith(http.StatusOK, completeAnswer))
	if _, err := client.Query(t.Context(), videoQuery); GetCode(err) != api.CodeOverloaded {
		t.Errorf("error = %v, expected overloaded", err)
	}
}

func TestRouterPoolOrdersRoutersByPreference(t *testing.T) {
	pool, err := newRouterPool([]string{"http://a", "http://b/"}, []string{"http://f"})
	if err != nil {
		t.Fatal(err)
	}
	expectSelections := func(state string, expectedCounts [3]int) {
		var selections string
		for range 6 {
			selections += pool.selectRouter(nil).baseURL
		}
		if counts := [3]int{strings.Count(selections, "a"), strings.Count(selections, "b"), strings.Count(selections, "f")}; counts != expectedCounts {
			t.Errorf("%s: selection counts = %v, expected %v", state, counts, expectedCounts)
		}
	}
	expectSelections("all respond", [3]int{3, 3, 0})
	pool.recordResult(pool.routers[0], false)
	expectSelections("a failed", [3]int{0, 6, 0})
	pool.recordResult(pool.routers[1], false)
	expectSelections("a and b failed", [3]int{0, 0, 6})
	probeTime := time.Now().Add(probeInterval)
	if first, second := pool.takeDueProbes(probeTime), pool.takeDueProbes(probeTime); len(first) != 2 || len(second) != 0 {
		t.Errorf("%d and then %d probes are due, expected 2 and 0", len(first), len(second))
	}
	expectSelections("a and b are being probed", [3]int{0, 0, 6})
	pool.recordResult(pool.routers[2], false)
	expectSelections("all failed", [3]int{2, 2, 2})
}

func TestUnreadyRouterGetsNoQueryUntilItsProbeSucceeds(t *testing.T) {
	var probeCount, queryCount atomic.Int64
	starting := func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/readyz" {
			queryCount.Add(1)
			writer.Header().Set(api.HeaderReady, "false")
		} else if probeCount.Add(1) == 1 {
			respondWithError(api.CodeNotReady)(writer, request)
			return
		}
		respondWith(http.StatusOK, completeAnswer)(writer, request)
	}
	client := newTestClient(t, Options{FallbackURLs: []string{startServer(t, respondWith(http.StatusOK, completeAnswer))}}, starting)
	for deadline := time.Now().Add(time.Minute); queryCount.Load() < 2; time.Sleep(20 * time.Millisecond) {
		if _, err := client.Query(t.Context(), videoQuery); err != nil || time.Now().After(deadline) {
			t.Fatalf("the client has not returned to its router after %d probes; error %v", probeCount.Load(), err)
		}
	}
	if count := probeCount.Load(); count < 2 {
		t.Errorf("the second query followed %d probes, expected a failed and a successful one", count)
	}
}

func TestNewRefusesInvalidURLs(t *testing.T) {
	for _, urls := range [][]string{nil, {"127.0.0.1:7100"}, {"localhost:7100"}, {"http://"}} {
		if _, err := New(Options{URLs: urls}); err == nil {
			t.Errorf("URLs %q were accepted", urls)
		}
	}
}

func TestTokenIsSentOnlyToATrustedServer(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if header := request.Header.Get("Authorization"); header != "Bearer trusted" {
			t.Errorf("Authorization = %q", header)
		}
		newFakeRouter().ServeHTTP(writer, request)
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	err := newTestClient(t, Options{URLs: []string{server.URL}, Token: "untrusted", RetryTimeout: time.Hour}).Write(t.Context(), newView("v1"))
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); !isUntrusted {
		t.Errorf("error = %v, expected a certificate error", err)
	}
	authorities := x509.NewCertPool()
	authorities.AddCert(server.Certificate())
	options := Options{URLs: []string{server.URL}, Token: "trusted", TLS: &tls.Config{RootCAs: authorities}}
	if err := newTestClient(t, options).Write(t.Context(), newView("v1")); err != nil {
		t.Error(err)
	}
}
