package main

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	consumerVariable = "FEEDDB_TEST_RUN_CONSUMER" // Makes the test binary run main.
	signalCount      = 2000
	videoCount       = 7
	waitTimeout      = time.Minute
)

func TestMain(m *testing.M) {
	if os.Getenv(consumerVariable) != "" {
		main()
		return
	}
	m.Run()
}

func TestCountersStayExactWhenTheConsumerIsKilled(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none"})
	database, routerURL := clustertest.NewClient(t, cluster, "a"), cluster.GetRouterURLs("a")[0]
	_, err := database.PutSchema(t.Context(), "videos", api.Schema{Fields: map[string]api.Field{"caption": {Type: "text"}, "views": {Type: "counter"}}})
	assertion.RequireNoError(t, err)
	serverURL, streams := startJetStream(t)
	expectedViews := publishSignals(t, streams)

	// The first consumer dies after feeddb has applied a batch, and before it learns of that.
	proxyURL, applied := startResponseDroppingProxy(t, routerURL)
	first := startConsumer(t, serverURL, proxyURL)
	select {
	case <-applied:
		assertion.RequireNoError(t, first.Kill())
	case <-time.After(waitTimeout):
		t.Fatal("the first consumer wrote nothing")
	}
	startConsumer(t, serverURL, routerURL)
	checkFinalState(t, database, streams, expectedViews)
}

func TestMessagesWaitForTheSchema(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none"})
	database := clustertest.NewClient(t, cluster, "a")
	serverURL, streams := startJetStream(t)
	expectedViews := publishSignals(t, streams)
	startConsumer(t, serverURL, cluster.GetRouterURLs("a")[0])

	// The messages fail with unknown_collection before the first change, and with unknown_field before the second.
	fields, deliveryCount := map[string]api.Field{}, uint64(0)
	for _, field := range []struct{ name, fieldType string }{{"caption", "text"}, {"views", "counter"}} {
		minDeliveryCount := deliveryCount + signalCount + 100
		clustertest.WaitUntilNoError(t, func() error {
			consumer, err := streams.Consumer(t.Context(), "signals", "feeddb")
			if err != nil {
				return err
			}
			deliveryCount = consumer.CachedInfo().Delivered.Consumer
			if deliveryCount < minDeliveryCount {
				return fmt.Errorf("%d deliveries, expected at least %d", deliveryCount, minDeliveryCount)
			}
			return nil
		})
		fields[field.name] = api.Field{Type: field.fieldType}
		_, err := database.PutSchema(t.Context(), "videos", api.Schema{Fields: fields})
		assertion.RequireNoError(t, err)
	}
	checkFinalState(t, database, streams, expectedViews)
}

// checkFinalState waits for the consumer, makes the videos visible, and checks their counters and the dead-letter stream.
func checkFinalState(t *testing.T, database *client.Client, streams jetstream.JetStream, expectedViews map[string]int64) {
	waitUntilConsumed(t, streams)
	for index := range videoCount {
		assertion.RequireNoError(t, database.Write(t.Context(), api.Op{Collection: "videos", ID: fmt.Sprint("v", index), Set: map[string]any{"caption": "cat"}}))
	}
	answer, err := database.Query(t.Context(), api.QueryRequest{Collection: "videos", DeadlineMS: 10_000})
	assertion.RequireNoError(t, err)
	views := map[string]int64{}
	for _, hit := range answer.Hits {
		views[hit.ID] = hit.Fields.Int64("views")
	}
	if !maps.Equal(views, expectedViews) {
		t.Errorf("views = %v, expected %v", views, expectedViews)
	}
	deadLetters, err := streams.Stream(t.Context(), "signals_rejected")
	assertion.RequireNoError(t, err)
	if count := deadLetters.CachedInfo().State.Msgs; count < 2 || count > 10 { // A redelivery may store one twice.
		t.Errorf("the dead-letter stream has %d messages, expected the 2 invalid ones", count)
	}
}

func startJetStream(t *testing.T) (string, jetstream.JetStream) {
	natsServer, err := server.NewServer(&server.Options{Host: "127.0.0.1", Port: server.RANDOM_PORT, JetStream: true, StoreDir: t.TempDir(), NoSigs: true})
	assertion.RequireNoError(t, err)
	natsServer.Start()
	t.Cleanup(natsServer.Shutdown)
	if !natsServer.ReadyForConnections(waitTimeout) {
		t.Fatal("the NATS server did not start")
	}
	connection, err := nats.Connect(natsServer.ClientURL(), nats.Timeout(waitTimeout))
	assertion.RequireNoError(t, err)
	t.Cleanup(connection.Close)
	streams, err := jetstream.New(connection, jetstream.WithDefaultTimeout(waitTimeout))
	assertion.RequireNoError(t, err)
	_, err = streams.CreateStream(t.Context(), jetstream.StreamConfig{Name: "signals"})
	assertion.RequireNoError(t, err)
	return natsServer.ClientURL(), streams
}

// publishSignals also publishes two invalid messages, which must not block the valid ones.
func publishSignals(t *testing.T, streams jetstream.JetStream) map[string]int64 {
	messages, expectedViews := []string{"not JSON", `{"video_id": "v0", "counter": "caption"}`}, map[string]int64{}
	for index := range signalCount {
		videoID := fmt.Sprint("v", index%videoCount)
		messages = append(messages, fmt.Sprintf(`{"video_id": %q, "counter": "views"}`, videoID))
		expectedViews[videoID]++
	}
	for _, message := range messages {
		_, err := streams.PublishAsync("signals", []byte(message))
		assertion.RequireNoError(t, err)
	}
	<-streams.PublishAsyncComplete()
	return expectedViews
}

// startResponseDroppingProxy forwards writes, signals each one that was acknowledged, and never responds.
func startResponseDroppingProxy(t *testing.T, routerURL string) (string, <-chan struct{}) {
	target, err := url.Parse(routerURL)
	assertion.RequireNoError(t, err)
	applied := make(chan struct{})
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(recorder, request)
		if recorder.Code == http.StatusOK {
			select {
			case applied <- struct{}{}:
			case <-request.Context().Done():
			}
		}
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL, applied
}

func startConsumer(t *testing.T, serverURL, routerURL string) *os.Process {
	command := exec.CommandContext(t.Context(), os.Args[0], "-nats-url", serverURL, "-url", routerURL, "-ack-timeout", "1s")
	command.Env, command.Stderr = append(os.Environ(), consumerVariable+"=1"), t.Output()
	assertion.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The error reports the kill.
	return command.Process
}

func waitUntilConsumed(t *testing.T, streams jetstream.JetStream) {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(50 * time.Millisecond) {
		consumer, err := streams.Consumer(t.Context(), "signals", "feeddb")
		assertion.RequireNoError(t, err)
		state := consumer.CachedInfo()
		if state.NumPending == 0 && state.NumAckPending == 0 {
			if state.Delivered.Consumer <= state.Delivered.Stream {
				t.Errorf("%d deliveries of %d messages, expected a replay", state.Delivered.Consumer, state.Delivered.Stream)
			}
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d messages are undelivered and %d unacknowledged", state.NumPending, state.NumAckPending)
		}
	}
}
