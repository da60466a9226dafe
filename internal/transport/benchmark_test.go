package transport

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/fault"
	"github.com/feeddb/feeddb/internal/security"
	"github.com/feeddb/feeddb/internal/shardmap"
)

const (
	peerVariable = "FEEDDB_BENCHMARK_PEER"
	requestSize  = 2048
	replySize    = 3072
)

// BenchmarkCalls reports the CPU time of both ends per call. Each client fans out to three peer processes,
// which answer from a worker goroutine, as a router and storage nodes do.
func BenchmarkCalls(b *testing.B) {
	for _, workload := range []callWorkload{
		{clientCount: 1}, {clientCount: 4}, {clientCount: 64},
		{clientCount: 1, useTLS: true}, {clientCount: 64, useTLS: true},
		{clientCount: 64, roundTrip: 12 * time.Millisecond},
	} {
		b.Run(fmt.Sprintf("clients=%d/tls=%t/rtt=%v", workload.clientCount, workload.useTLS, workload.roundTrip), workload.run)
	}
}

type callWorkload struct {
	clientCount int
	useTLS      bool
	roundTrip   time.Duration
}

func (w callWorkload) run(b *testing.B) {
	network, issuerDirectory := newTestNetwork(b), ""
	network.setFaults(func(state *fault.State) {
		state.RoundTrips = []fault.RoundTrip{{Regions: [2]string{"a", "b"}, Duration: w.roundTrip}}
	})
	if w.useTLS {
		issuerDirectory = b.TempDir()
	}
	caller, peers := startBenchmarkNode(network, "a", issuerDirectory), []shardmap.NodeID{"b0", "b1", "b2"}
	startCPU := readCPUTime(b)
	defer func() { b.ReportMetric(float64(readCPUTime(b)-startCPU)/float64(b.N*len(peers)), "cpu-ns/call") }()
	for _, id := range peers {
		defer startPeerProcess(network, id, issuerDirectory)()
	}
	var startedCount atomic.Int64
	var clients sync.WaitGroup
	b.ResetTimer()
	for range w.clientCount {
		clients.Go(func() {
			var calls sync.WaitGroup
			body := make([]byte, requestSize)
			done := func(reply []byte, err error) {
				if len(reply) != replySize {
					b.Errorf("reply of %d bytes, error %v", len(reply), err)
				}
				Release(reply)
				calls.Done()
			}
			for startedCount.Add(1) <= int64(b.N) {
				calls.Add(len(peers))
				for _, id := range peers {
					caller.Go(id, ClassQuery, methodCustom, body, testTimeout, done)
				}
				calls.Wait()
			}
		})
	}
	clients.Wait()
	b.StopTimer()
}

func startBenchmarkNode(network *testNetwork, id shardmap.NodeID, issuerDirectory string) *Transport {
	if issuerDirectory == "" {
		return network.startNode(id)
	}
	return network.startNode(id, useCertificate(network, security.Issuer{Directory: issuerDirectory}, id))
}

// readCPUTime includes the child processes that have been reaped.
func readCPUTime(b *testing.B) (total time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		requireNoError(b, syscall.Getrusage(who, &usage))
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}

func startPeerProcess(network *testNetwork, id shardmap.NodeID, issuerDirectory string) (stop func()) {
	command := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkPeerProcess$", "-test.benchtime=1x")
	command.Env = append(os.Environ(), peerVariable+"="+strings.Join([]string{string(id), network.faultDirectory, issuerDirectory}, "\n"))
	input, err := command.StdinPipe()
	requireNoError(network, err)
	output, err := command.StderrPipe()
	requireNoError(network, err)
	requireNoError(network, command.Start())
	address, err := bufio.NewReader(output).ReadString('\n')
	requireNoError(network, err)
	network.nodes.Store(id, shardmap.Node{ID: id, Region: "b", Address: strings.TrimSpace(address)})
	return func() {
		requireNoError(network, input.Close())
		requireNoError(network, command.Wait())
	}
}

// BenchmarkPeerProcess is the entry point of the child processes of BenchmarkCalls.
func BenchmarkPeerProcess(b *testing.B) {
	parameters := strings.Split(os.Getenv(peerVariable), "\n")
	if len(parameters) != 3 {
		b.Skip("started by BenchmarkCalls")
	}
	node := startBenchmarkNode(&testNetwork{TB: b, faultDirectory: parameters[1]}, shardmap.NodeID(parameters[0]), parameters[2])
	queue := make(chan *Request, 1024)
	node.Handle(methodCustom, func(request *Request) { queue <- request })
	go func() {
		reply := make([]byte, replySize)
		for request := range queue {
			request.Reply(reply)
		}
	}()
	fmt.Fprintln(os.Stderr, node.Address())
	_, _ = io.Copy(io.Discard, os.Stdin)
}
