package kafka

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/twmb/franz-go/pkg/kgo"
)

// BenchmarkBacklog times a sink process from its start until it has committed b.N increments with Zipf-distributed ids.
// The stub router holds each batch as long as a real one may, and leaves the sink as the only bottleneck.
func BenchmarkBacklog(b *testing.B) {
	b.Setenv("GOMAXPROCS", "2")
	for _, partitionCount := range []int32{1, 12} {
		b.Run(fmt.Sprint("stub/partitions=", partitionCount), func(b *testing.B) {
			router := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				time.Sleep(110 * time.Millisecond)
				fmt.Fprintf(writer, `{"acknowledged": %d}`, bytes.Count(body, []byte(`"op_id"`)))
			}))
			defer router.Close()
			measureBacklog(b, partitionCount, router.URL)
		})
	}
	b.Run("cluster", func(b *testing.B) {
		b.Setenv("GOMAXPROCS", "")
		cluster, _ := startDatabase(b)
		b.Setenv("GOMAXPROCS", "2")
		measureBacklog(b, 12, cluster.GetRouterURLs("a")[0])
	})
}

func measureBacklog(b *testing.B, partitionCount int32, routerURL string) {
	kafka, ids := startBroker(b, partitionCount), rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, 1_000_000)
	producer := kafka.connect(kgo.DefaultProduceTopic(topicName))
	for range b.N {
		id := fmt.Sprint("v", ids.Uint64())
		producer.Produce(b.Context(), kgo.KeyStringRecord(id, `{"collection":"videos","id":"`+id+`","increment":{"views":1}}`), nil)
	}
	assertion.RequireNoError(b, producer.Flush(b.Context()))
	b.ResetTimer()
	process := kafka.startSink(routerURL)
	kafka.waitUntilCommitted()
	b.StopTimer()
	assertion.RequireNoError(b, process.Process.Signal(syscall.SIGTERM))
	assertion.RequireNoError(b, process.Wait())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(float64((process.ProcessState.UserTime()+process.ProcessState.SystemTime()).Nanoseconds())/float64(b.N), "sink-cpu-ns/op")
}
