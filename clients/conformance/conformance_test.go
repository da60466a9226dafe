// Package conformance runs one set of cases against the Go, Python and TypeScript clients, on a real cluster with TLS, tokens and faults.
package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

const readDeadline = 10 * time.Second

var videoSchema = api.Schema{
	Fields: map[string]api.Field{
		"caption": {Type: "text"}, "extra": {Type: "json"}, "views": {Type: "counter"}, "heat": {Type: "counter", HalfLife: "1h"},
	},
	RankProfiles: map[string]api.RankProfile{"top": {Weights: map[string]float64{"views": 1}}},
}

// Each case has a collection of its own, and leaves the cluster healthy.
var cases = []struct {
	name string
	run  func(session)
}{
	{"exact_values", checkExactValues},
	{"scrolling", checkScrolling},
	{"weights", checkWeights},
	{"similarity", checkSimilarity},
	{"invalid_and_hidden_ops", checkInvalidAndHiddenOps},
	{"credentials", checkCredentials},
	{"visibility", checkVisibility},
	{"writer", checkWriter},
	{"writer_with_an_unavailable_shard", checkWriterWithUnavailableShard},
	{"batch_after_lost_responses", checkBatchAfterLostResponses},
	{"batch_of_another_client", checkBatchOfAnotherClient},
	{"repeated_call", checkRepeatedCall},
	{"ambiguous_reuse", checkAmbiguousReuse},
	{"resent_schema_change", checkResentSchemaChange},
	{"abandoned_write", checkAbandonedWrite},
	{"order_in_a_split", checkOrderInASplit},
	{"router_failover", checkRouterFailover},
	{"region_failover", checkRegionFailover},
}

func TestClients(t *testing.T) {
	for language, startDriver := range driverStarters {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			calls := startDriver(t)
			cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1, ShardCount: 8, Network: "none", TLS: true})
			for _, testCase := range cases {
				t.Run(testCase.name, func(t *testing.T) {
					s := session{T: t, language: language, driver: calls, cluster: cluster, collection: testCase.name}
					s = s.connect(s.getConnection("a"))
					s.expectResult(call{Method: "put_schema", Schema: &videoSchema}, `1`)
					testCase.run(s)
				})
			}
		})
	}
}

// session is one client in a driver, and the collection of a case.
type session struct {
	*testing.T
	language   string
	driver     driver
	cluster    *localcluster.Cluster
	collection string
	clientName string
}

// getConnection returns the settings for the router of a region, with those of fallbackRegions as fallbacks.
func (s session) getConnection(region string, fallbackRegions ...string) connection {
	options := s.cluster.GetClientOptions(region)
	settings := connection{URLs: options.URLs, FallbackURLs: []string{}, Token: options.Token, CAFile: s.cluster.Issuer().GetAuthorityPath(), RequestTimeoutMS: 15_000, RetryTimeoutMS: 60_000}
	for _, fallback := range fallbackRegions {
		settings.FallbackURLs = append(settings.FallbackURLs, s.cluster.GetRouterURLs(fallback)...)
	}
	return settings
}

// connect returns a session with a new client.
func (s session) connect(settings connection) session {
	s.clientName = fmt.Sprintf("%s %v", s.collection, settings)
	s.expectResult(call{Method: "connect", Connection: &settings}, `null`)
	return s
}

// connectThroughProxy returns a session whose client makes one attempt of each write, unless shouldResend is set.
func (s session) connectThroughProxy(shouldResend bool, faults ...writeFault) (session, *faultProxy) {
	settings, transport := s.getConnection("a"), &http.Transport{TLSClientConfig: s.cluster.GetClientOptions("a").TLS}
	s.Cleanup(transport.CloseIdleConnections)
	proxy := startFaultProxy(s.T, settings.URLs[0], transport, faults...)
	if settings.URLs = []string{proxy.url}; !shouldResend {
		settings.RetryTimeoutMS = 0
	}
	return s.connect(settings), proxy
}

// runCall fills in the session's client and collection.
func (s session) runCall(sent call) reply {
	s.Helper()
	sent.Client, sent.Collection = s.clientName, s.collection
	for index := range sent.Ops {
		sent.Ops[index].Collection = s.collection
	}
	if sent.Query != nil {
		sent.Query.Collection, sent.Query.DeadlineMS = s.collection, int(readDeadline.Milliseconds())
	}
	received, err := s.driver.runCall(sent)
	assertion.RequireNoError(s.T, err)
	return received
}

// decodeExactly keeps the text of each number.
func decodeExactly(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&value); err != nil {
		return err
	}
	return value
}

func (r reply) checkResult(expected string) error {
	if r.Error != "" || !reflect.DeepEqual(decodeExactly(r.Result), decodeExactly([]byte(expected))) {
		return fmt.Errorf("result %.500s and error %q, expected %s", r.Result, r.Message, expected)
	}
	return nil
}

func (s session) expectResult(sent call, expected string) {
	s.Helper()
	if err := s.runCall(sent).checkResult(expected); err != nil {
		s.Fatalf("%s: %v", sent.Method, err)
	}
}

func (s session) expectError(sent call, expected string) {
	s.Helper()
	if received := s.runCall(sent); received.Error != expected {
		s.Fatalf("%s: result %s and error %q (%s), expected the error %q", sent.Method, received.Result, received.Error, received.Message, expected)
	}
}

func (s session) getText(sent call) (text string) {
	s.Helper()
	if received := s.runCall(sent); json.Unmarshal(received.Result, &text) != nil {
		s.Fatalf("%s: result %s and error %q, expected a string", sent.Method, received.Result, received.Message)
	}
	return text
}

func (s session) writeOps(ops ...api.Op) {
	s.Helper()
	s.expectResult(call{Method: "write", Ops: ops}, `[]`)
}

// expectVideo waits until all replicas are equal, and then compares the entity v1.
func (s session) expectVideo(caption string, views int64) {
	s.Helper()
	observer := clustertest.NewClient(s.T, s.cluster, "a")
	clustertest.WaitUntilNoError(s.T, func() error {
		shards, err := observer.GetDigests(s.Context())
		if err == nil && len(shards.FindDivergent()) > 0 {
			err = fmt.Errorf("the replicas of the shards %v differ", shards.FindDivergent())
		}
		return err
	})
	s.expectResult(call{Method: "query", AllowDegraded: true, Query: &api.QueryRequest{IDs: []string{"v1"}, Fields: []string{"caption", "views"}}},
		fmt.Sprintf(`[{"id": "v1", "fields": {"caption": %q, "views": %d}}]`, caption, views))
}

func newView() api.Op { return api.Op{ID: "v1", Increment: map[string]int64{"views": 1}} }

func newCaption(caption string) api.Op {
	return api.Op{ID: "v1", Set: map[string]any{"caption": caption}}
}
