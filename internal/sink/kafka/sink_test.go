package kafka

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/sink"
	"github.com/go-json-experiment/json"
	"github.com/google/uuid"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"
)

func TestEachMessageIsAppliedOnceAndInOrderThroughFaults(t *testing.T) {
	t.Parallel()
	const videoCount, roundSize = 12, 50
	cluster, database := startDatabase(t)
	kafka := startBroker(t, 4, kfake.DataDir(t.TempDir()))
	version := 0
	produceRound := func() {
		var records []*kgo.Record
		for range roundSize {
			version++
			for video := range videoCount {
				records = append(records, newSignal(fmt.Sprint("v", video), version))
			}
		}
		kafka.produce(records...)
	}
	proxy, otherURL := startLossyProxy(t, cluster.GetRouterURLs("a")[0]), cluster.GetRouterURLs("b")[0]

	t.Log("A process dies after feeddb has applied its batch, and before it learns of that.")
	proxy.isLossy.Store(true)
	produceRound()
	first := kafka.startSink(proxy.URL)
	proxy.waitForDroppedResponse(t)
	first.waitForMetric(`feeddb_sink_lag_messages\{partition="\d"\} [1-9]\d*`)
	first.waitForMetric(`feeddb_sink_lag_seconds [1-9].*`)
	assertion.RequireNoError(t, first.Process.Kill())

	t.Log("A process is paused in a batch, loses its partitions, and resends the batch after later messages.")
	produceRound()
	paused := kafka.startSink(proxy.URL)
	paused.waitForMetric(`feeddb_sink_lag_seconds [1-9].*`)
	assertion.RequireNoError(t, paused.Process.Signal(syscall.SIGSTOP))
	produceRound()
	survivor := kafka.startSink(otherURL)
	kafka.waitUntilCommitted()
	proxy.isLossy.Store(false)
	assertion.RequireNoError(t, paused.Process.Signal(syscall.SIGCONT))
	paused.waitForMetric(`feeddb_sink_applied_total [1-9].*`)
	for video := range videoCount {
		expectVideo(t, database, fmt.Sprint("v", video), int64(version), version)
	}

	t.Log("Kafka restarts, then two storage nodes of three, while a process leaves the group.")
	produceRound()
	kafka.restart(3 * time.Second)
	produceRound()
	for _, id := range []string{"a-storage-0", "b-storage-0"} {
		assertion.RequireNoError(t, cluster.Kill(id))
	}
	produceRound()
	assertion.WaitUntil(t, time.Minute, "the owner of a partition waits for feeddb", func() bool {
		return survivor.findOutput("replicas_unavailable")+paused.findOutput("replicas_unavailable") != ""
	})
	for _, id := range []string{"a-storage-0", "b-storage-0"} {
		assertion.RequireNoError(t, cluster.Restart(id))
	}
	produceRound()
	assertion.RequireNoError(t, paused.Process.Signal(syscall.SIGTERM))
	produceRound()
	assertion.RequireNoError(t, paused.Wait())
	kafka.waitUntilCommitted()
	survivor.waitForMetric(`feeddb_sink_lag_messages\{partition="0"\} 0`)
	for video := range videoCount {
		expectVideo(t, database, fmt.Sprint("v", video), int64(version), version)
	}
	if rejected := kafka.readRejectedRecords(); len(rejected) > 0 {
		t.Errorf("%d messages are rejected, the first with %s; expected none", len(rejected), getHeader(rejected[0], sink.HeaderError))
	}
}

func TestRecreatedTopicIsReadFromItsStart(t *testing.T) {
	t.Parallel()
	cluster, database := startDatabase(t)
	kafka, routerURL, timestamp := startBroker(t, 1), cluster.GetRouterURLs("a")[0], time.Now()
	// The messages of all incarnations have the same offsets, times and contents.
	recreateTopic := func() {
		assertion.RequireNoError(t, kafka.DeleteTopic(topicName))
		assertion.RequireNoError(t, kafka.CreateTopic(topicName, 1, nil))
		kafka.producer = kafka.connect(kgo.DefaultProduceTopic(topicName))
		for range 5 {
			record := newSignal("v1", 1)
			record.Timestamp = timestamp
			kafka.produce(record)
		}
	}
	recreateTopic()
	process := kafka.startSink(routerURL)
	kafka.waitUntilCommitted()
	recreateTopic()
	kafka.waitUntilCommitted()
	expectVideo(t, database, "v1", 10, 1)
	assertion.RequireNoError(t, process.Process.Signal(syscall.SIGTERM))
	assertion.RequireNoError(t, process.Wait())

	oldID := kafka.TopicInfo(topicName).TopicID
	recreateTopic()
	commitCheckpoint(t, kafka, 3, checkpoint{Version: checkpointVersion, TopicID: oldID}) // It arrives late, and names the topic only by name.
	kafka.startSink(routerURL)
	kafka.waitUntilCommitted()
	expectVideo(t, database, "v1", 15, 1)
}

func commitCheckpoint(t *testing.T, kafka *broker, offset int64, saved checkpoint) {
	metadata, err := json.Marshal(saved)
	assertion.RequireNoError(t, err)
	var offsets kadm.Offsets
	offsets.Add(kadm.Offset{Topic: topicName, At: offset, LeaderEpoch: -1, Metadata: string(metadata)})
	assertion.RequireNoError(t, kadm.NewClient(kafka.connect()).CommitAllOffsets(t.Context(), groupName, offsets))
}

// startStubRouter acknowledges every write, after passing it to observe.
func startStubRouter(t testing.TB, token string, observe func(api.WriteRequest)) string {
	router := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var batch api.WriteRequest
		if json.UnmarshalRead(request.Body, &batch) == nil {
			observe(batch)
			fmt.Fprintf(writer, `{"acknowledged": %d, "token": %q}`, len(batch.Ops), token)
		}
	}))
	t.Cleanup(router.Close)
	return router.URL
}

func TestNextOwnerWritesAfterTheCommittedToken(t *testing.T) {
	t.Parallel()
	kafka, token := startBroker(t, 1), api.FormatTokenAt(time.Now())
	var after atomic.Value
	routerURL := startStubRouter(t, token, func(batch api.WriteRequest) { after.Store(batch.After) })
	for _, expected := range []string{"", token} {
		kafka.produce(newSignal("v1", 1))
		process := kafka.startSink(routerURL)
		kafka.waitUntilCommitted()
		assertion.RequireNoError(t, process.Process.Kill())
		if after.Load() != expected {
			t.Errorf("the first write of a process has after = %q, expected %q", after.Load(), expected)
		}
	}
}

func TestBadMessagesAreRejectedAndStopNothing(t *testing.T) {
	t.Parallel()
	cluster, database := startDatabase(t)
	kafka := startBroker(t, 1)
	ownID := fmt.Sprintf(`{"collection": "videos", "id": "v1", "op_id": %q, "increment": {"views": 100}}`, client.NewOpID())
	pastLike := fmt.Sprintf(`{"collection": "videos", "id": "v1", "op_id": null, "increment": {"heat": {"value": 1, "at": %q}}}`, time.Now().Add(-time.Hour).Format(time.RFC3339))
	records := []*kgo.Record{kgo.StringRecord(ownID), kgo.StringRecord(ownID), kgo.StringRecord(pastLike)}
	expectedErrors, valid := map[string]string{}, string(newSignal("v1", 0).Value)
	for index, testCase := range []struct {
		value, expected string
		age             time.Duration
	}{
		{"not JSON", "refused invalid_json", 0}, {"", "refused invalid_json", 0}, {valid + "," + valid, "refused invalid_json", 0},
		{`{"collection": "videos", "id": "ren` + "\xe9" + `", "delete": true}`, "refused invalid_json", 0},
		{`{"collection": "videos", "id": "v1"}`, "refused missing_key", 0},
		{`{"collection": "videos", "id": "v1", "increment": {"caption": 1}}`, "refused invalid_value", 0},
		{`{"collection": "videos", "id": "v1", "increment": {"absent": 1}}`, "refused unknown_field", 0},
		{`{"collection": "absent", "id": "v1", "delete": true}`, "refused unknown_collection", time.Minute},
		{`{"collection": "videos", "id": "v1", "op_id": "1", "increment": {"views": 1}}`, "refused op_id_invalid", 0},
		{strings.Repeat("x", 1_040_000), "refused invalid_json", 0},
		{valid, "unknown op_id_expired", 25 * time.Hour}, {valid, "refused op_id_in_future", -30 * time.Minute},
	} {
		expectedErrors[fmt.Sprintf("%s/0/%d", topicName, len(records))] = testCase.expected
		record := kgo.KeyStringRecord("key", testCase.value)
		record.Timestamp, record.Headers = time.Now().Add(-testCase.age), []kgo.RecordHeader{{Key: "trace", Value: []byte("1")}}
		records = append(records, record, newSignal("v1", index+1))
	}
	kafka.produce(records...)
	process := kafka.startSink(cluster.GetRouterURLs("a")[0])
	kafka.waitUntilCommitted()
	expectVideo(t, database, "v1", 100+int64(len(expectedErrors)), len(expectedErrors))
	process.waitForMetric(`feeddb_sink_rejected_total\{code="op_id_expired"\} 1`)
	rejected := kafka.readRejectedRecords()
	if len(rejected) != len(expectedErrors) {
		t.Fatalf("%d messages are rejected, expected %d", len(rejected), len(expectedErrors))
	}
	for index, record := range rejected {
		actual, original := getHeader(record, sink.HeaderOutcome)+" "+getHeader(record, sink.HeaderError), records[3+2*index]
		if expected := expectedErrors[getHeader(record, headerSource)]; !strings.HasPrefix(actual, expected+": ") {
			t.Errorf("%s is rejected as %q, expected %q", getHeader(record, headerSource), actual, expected)
		}
		if !bytes.Equal(record.Value, original.Value) || string(record.Key) != "key" || getHeader(record, "trace") != "1" {
			t.Errorf("the copy of %.40q is %.40q with the key %q and the headers %s", original.Value, record.Value, record.Key, record.Headers)
		}
	}

	t.Log("The topic of rejected messages is replaced by one with a low limit, and then deleted.")
	assertion.RequireNoError(t, kafka.DeleteTopic(rejectedName))
	assertion.RequireNoError(t, kafka.CreateTopic(rejectedName, 1, map[string]string{maxMessageBytesKey: "2000"}))
	noise := make([]byte, 4000)
	rand.Read(noise)
	kafka.produce(kgo.SliceRecord(noise), kgo.StringRecord("short"))
	kafka.waitUntilCommitted()
	if rejected := kafka.readRejectedRecords(); len(rejected) != 2 || getHeader(rejected[0], headerTruncated)+getHeader(rejected[1], headerTruncated) != "4000" {
		t.Errorf("the rejected messages are %v, expected a whole and a truncated one", rejected)
	}
	assertion.RequireNoError(t, kafka.DeleteTopic(rejectedName))
	kafka.produce(kgo.StringRecord("short"))
	kafka.waitUntilCommitted()
	if rejected := kafka.readRejectedRecords(); len(rejected) != 1 {
		t.Errorf("the rejected messages are %v, expected one", rejected)
	}
}

func TestAbortedTransactionIsNotApplied(t *testing.T) {
	t.Parallel()
	kafka := startBroker(t, 1)
	kafka.producer = kafka.connect(kgo.DefaultProduceTopic(topicName), kgo.TransactionalID(uuid.NewString()))
	for _, id := range []string{"aborted", "committed", "aborted"} {
		assertion.RequireNoError(t, kafka.producer.BeginTransaction())
		kafka.produce(newSignal(id, 1))
		assertion.RequireNoError(t, kafka.producer.EndTransaction(t.Context(), id == "committed"))
	}
	ids := make(chan string, 10)
	kafka.startSink(startStubRouter(t, "", func(batch api.WriteRequest) {
		for _, op := range batch.Ops {
			ids <- op.ID
		}
	}))
	kafka.waitUntilCommitted()
	if count, rejected := len(ids), kafka.readRejectedRecords(); count != 1 || <-ids != "committed" || len(rejected) > 0 {
		t.Errorf("%d ops are written and %d rejected, expected only the committed one to be written", count, len(rejected))
	}
}

func TestTLSAndSASL(t *testing.T) {
	certified := httptest.NewTLSServer(nil) // Its certificate is valid for 127.0.0.1.
	certified.Close()
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	assertion.RequireNoError(t, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certified.Certificate().Raw}), 0o600))
	mechanisms, options := []string{"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"}, []kfake.Opt{kfake.EnableSASL(), kfake.TLS(&tls.Config{Certificates: certified.TLS.Certificates})}
	for _, mechanism := range mechanisms {
		options = append(options, kfake.Superuser(mechanism, "sink", "secret"))
	}
	kafka := startBroker(t, 1, options...)
	kafka.producer = kafka.connect(kgo.DefaultProduceTopic(topicName), kgo.DialTLSConfig(certified.Client().Transport.(*http.Transport).TLSClientConfig),
		kgo.SASL(scram.Auth{User: "sink", Pass: "secret"}.AsSha256Mechanism()))
	routerURL := startStubRouter(t, "", func(api.WriteRequest) {})
	t.Setenv("FEEDDB_SASL_PASSWORD", "secret")
	for _, mechanism := range mechanisms {
		kafka.produce(newSignal("v1", 1))
		process := kafka.startSink(routerURL, "--kafka-ca-file", caFile, "--sasl-mechanism", mechanism, "--sasl-user", "sink")
		process.waitForMetric("feeddb_sink_applied_total 1")
		assertion.RequireNoError(t, process.Process.Signal(syscall.SIGTERM))
		assertion.RequireNoError(t, process.Wait())
	}
	kafka.startSink(routerURL, "--kafka-tls").waitForOutput("feeddb: .*set --kafka-ca-file")
	kafka.startSink(routerURL, "--kafka-ca-file", caFile, "--sasl-mechanism", "PLAIN", "--sasl-user", "other").waitForOutput("SASL_AUTHENTICATION_FAILED|wrong password")
}

func TestBacklogWaitsForTheSchema(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none"})
	database, kafka := clustertest.NewClient(t, cluster, "a"), startBroker(t, 1)
	record := newSignal("v1", 1)
	record.Timestamp = time.Now().Add(-time.Hour)
	kafka.produce(record)
	process := kafka.startSink(cluster.GetRouterURLs("b")[0])
	process.waitForOutput("unknown_collection")
	time.Sleep(6 * time.Second) // Longer than the grace period.

	// The message is valid only with the second change.
	schema := api.Schema{Fields: map[string]api.Field{}}
	for name, fieldType := range map[string]string{"views": "counter", "version": "number"} {
		schema.Fields[name] = api.Field{Type: fieldType}
		_, err := database.PutSchema(t.Context(), "videos", schema)
		assertion.RequireNoError(t, err)
		time.Sleep(time.Second)
	}
	kafka.waitUntilCommitted()
	if rejected := kafka.readRejectedRecords(); len(rejected) > 0 {
		t.Fatalf("the message is rejected with %s, expected it to be applied", getHeader(rejected[0], sink.HeaderError))
	}
	expectVideo(t, database, "v1", 1, 1)
}
