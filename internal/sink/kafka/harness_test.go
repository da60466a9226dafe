package kafka

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
)

const topicName, rejectedName, groupName = "signals", "signals_rejected", "feeddb"

// broker is franz-go's implementation of the Kafka protocol, on loopback.
type broker struct {
	*kfake.Cluster
	t        testing.TB
	options  []kfake.Opt
	producer *kgo.Client
}

func startBroker(t testing.TB, partitionCount int32, options ...kfake.Opt) *broker {
	b := &broker{t: t, options: append(options, kfake.NumBrokers(1), kfake.GroupMinSessionTimeout(time.Second))}
	var err error
	b.Cluster, err = kfake.NewCluster(b.options...)
	assertion.RequireNoError(t, err)
	t.Cleanup(func() { b.Close() })
	assertion.RequireNoError(t, b.CreateTopic(topicName, partitionCount, nil))
	b.producer = b.connect(kgo.DefaultProduceTopic(topicName), kgo.ProducerBatchMaxBytes(8<<20), kgo.ProducerLinger(0))
	return b
}

func (b *broker) connect(options ...kgo.Opt) *kgo.Client {
	connection, err := kgo.NewClient(append(options, kgo.SeedBrokers(b.ListenAddrs()...), kgo.MetadataMinAge(100*time.Millisecond))...)
	assertion.RequireNoError(b.t, err)
	b.t.Cleanup(connection.Close)
	return connection
}

// restart requires the option kfake.DataDir.
func (b *broker) restart(outage time.Duration) {
	_, portText, _ := net.SplitHostPort(b.ListenAddrs()[0])
	port, _ := strconv.Atoi(portText)
	b.Close()
	time.Sleep(outage)
	clustertest.WaitUntilNoError(b.t, func() error { // An outgoing connection may hold the port.
		restarted, err := kfake.NewCluster(append(b.options, kfake.Ports(port))...)
		if err == nil {
			b.Cluster = restarted
		}
		return err
	})
}

func (b *broker) produce(records ...*kgo.Record) {
	assertion.RequireNoError(b.t, b.producer.ProduceSync(b.t.Context(), records...).FirstErr())
}

// waitUntilCommitted returns once the group has committed the end of every partition, under the topic's current id.
func (b *broker) waitUntilCommitted() {
	b.t.Helper()
	admin := kadm.NewClient(b.connect())
	clustertest.WaitUntilNoError(b.t, func() error {
		commits, err := admin.FetchOffsets(b.t.Context(), groupName)
		for _, partition := range b.PartitionInfos(topicName) {
			commit, _ := commits.Lookup(topicName, partition.Partition)
			if max(commit.At, 0) != partition.HighWatermark || decodeCheckpoint(&commit.Metadata).isForeign(b.TopicInfo(topicName).TopicID) {
				return fmt.Errorf("partition %d has the commit %+v and ends at %d (error %v)", partition.Partition, commit, partition.HighWatermark, err)
			}
		}
		return nil
	})
}

func (b *broker) readRejectedRecords() (records []*kgo.Record) {
	reader := b.connect(kgo.ConsumeTopics(rejectedName))
	for int64(len(records)) < b.PartitionInfo(rejectedName, 0).HighWatermark {
		fetches := reader.PollFetches(b.t.Context())
		assertion.RequireNoError(b.t, fetches.Err())
		records = append(records, fetches.Records()...)
	}
	return records
}

func getHeader(record *kgo.Record, key string) string {
	if index := slices.IndexFunc(record.Headers, func(header kgo.RecordHeader) bool { return header.Key == key }); index >= 0 {
		return string(record.Headers[index].Value)
	}
	return ""
}

type sinkProcess struct {
	*exec.Cmd
	t          testing.TB
	outputPath string
}

func (b *broker) startSink(routerURL string, arguments ...string) sinkProcess {
	command, outputPath := clustertest.StartCommand(b.t, append([]string{"sink", "kafka", "--brokers", b.ListenAddrs()[0], "--topic", topicName, "--group", groupName,
		"--url", routerURL, "--session-timeout", "2s", "--metrics-listen", "127.0.0.1:0"}, arguments...)...)
	return sinkProcess{command, b.t, outputPath}
}

func (p sinkProcess) findOutput(pattern string) string {
	output, _ := os.ReadFile(p.outputPath)
	return regexp.MustCompile(pattern).FindString(string(output))
}

func (p sinkProcess) waitForOutput(pattern string) (match string) {
	p.t.Helper()
	assertion.WaitUntil(p.t, time.Minute, "the sink prints "+pattern, func() bool {
		match = p.findOutput(pattern)
		return match != ""
	})
	return match
}

func (p sinkProcess) waitForMetric(pattern string) {
	p.t.Helper()
	metricsURL := p.waitForOutput(`http://\S+/metrics`)
	clustertest.WaitUntilNoError(p.t, func() error {
		response, err := http.Get(metricsURL)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); !regexp.MustCompile("(?m)^" + pattern + "$").Match(text) {
			return fmt.Errorf("the metrics lack %s: %q", pattern, regexp.MustCompile(`(?m)^feeddb.*`).FindAll(text, -1))
		}
		return nil
	})
}

func startDatabase(t testing.TB) (*localcluster.Cluster, *client.Client) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none"})
	database := clustertest.NewClient(t, cluster, "a")
	_, err := database.PutSchema(t.Context(), "videos", api.Schema{Fields: map[string]api.Field{
		"views": {Type: "counter"}, "heat": {Type: "counter", HalfLife: "1h"}, "version": {Type: "number"}, "caption": {Type: "text"},
	}})
	assertion.RequireNoError(t, err)
	return cluster, database
}

// newSignal increments the views of a video and sets its version.
func newSignal(id string, version int) *kgo.Record {
	return &kgo.Record{Key: []byte(id), Value: fmt.Appendf(nil, `{"collection": "videos", "id": %q, "increment": {"views": 1}, "set": {"version": %d}}`, id, version)}
}

// expectVideo waits for the replica that is read, which is safe because no write follows.
func expectVideo(t testing.TB, database *client.Client, id string, expectedViews int64, expectedVersion int) {
	t.Helper()
	clustertest.WaitUntilNoError(t, func() error {
		shards, err := database.GetDigests(t.Context())
		if err == nil && len(shards.FindDivergent()) > 0 {
			err = fmt.Errorf("the replicas of %v differ", shards.FindDivergent())
		}
		return err
	})
	entity, err := database.GetEntity(t.Context(), "videos", id, 10*time.Second)
	assertion.RequireNoError(t, err)
	if views, version := entity.Fields.Int64("views"), string(entity.Fields["version"]); views != expectedViews || version != strconv.Itoa(expectedVersion) {
		t.Errorf("%s has %d views and version %s, expected %d and %d", id, views, version, expectedViews, expectedVersion)
	}
}

// lossyProxy forwards requests to a router. While isLossy is set, it drops the responses to writes.
type lossyProxy struct {
	*httptest.Server
	isLossy      atomic.Bool
	droppedCount atomic.Int64
}

func startLossyProxy(t testing.TB, routerURL string) *lossyProxy {
	target, err := url.Parse(routerURL)
	assertion.RequireNoError(t, err)
	proxy, forwarder := &lossyProxy{}, httputil.NewSingleHostReverseProxy(target)
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	forwarder.ModifyResponse = func(response *http.Response) error {
		if proxy.isLossy.Load() && response.Request.Method == http.MethodPost {
			proxy.droppedCount.Add(1)
			return io.EOF
		}
		return nil
	}
	proxy.Server = httptest.NewServer(forwarder)
	t.Cleanup(proxy.Close)
	return proxy
}

func (p *lossyProxy) waitForDroppedResponse(t testing.TB) {
	t.Helper()
	previousCount := p.droppedCount.Load()
	assertion.WaitUntil(t, time.Minute, "a response is dropped", func() bool { return p.droppedCount.Load() > previousCount })
}
