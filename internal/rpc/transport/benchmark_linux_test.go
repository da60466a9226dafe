package transport

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/fault"
	"github.com/feeddb/feeddb/internal/server/security"
)

const (
	peerVariable = "FEEDDB_BENCHMARK_PEER"
	requestSize  = 2048
	replySize    = 3072
)

// BenchmarkCalls reports the CPU time of both ends per call, and the latency of a fan-out. Fan-outs arrive at
// random times. Each calls three peer processes, which answer from a worker goroutine as storage nodes do.
func BenchmarkCalls(b *testing.B) {
	for _, workload := range []callWorkload{
		{rate: 1000}, {rate: 4000}, {rate: 10000},
		{rate: 1000, useTLS: true}, {rate: 10000, useTLS: true},
		{rate: 1000, roundTrip: 12 * time.Millisecond}, {rate: 10000, roundTrip: 12 * time.Millisecond},
	} {
		b.Run(fmt.Sprintf("rate=%v/tls=%t/rtt=%v", workload.rate, workload.useTLS, workload.roundTrip), workload.run)
	}
}

type callWorkload struct {
	rate      float64 // Fan-outs per second.
	useTLS    bool
	roundTrip time.Duration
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
	var fanOuts sync.WaitGroup
	fanOuts.Add(b.N)
	body, latencies := make([]byte, requestSize), make([]time.Duration, b.N)
	b.ResetTimer()
	generateArrivals(b, w.rate, func(index int, arrivalTime time.Duration) {
		var replyCount atomic.Int32
		done := func(reply []byte, err error) {
			if len(reply) != replySize {
				b.Errorf("reply of %d bytes, error %v", len(reply), err)
			}
			Release(reply)
			if int(replyCount.Add(1)) == len(peers) {
				latencies[index] = readClock() - arrivalTime
				fanOuts.Done()
			}
		}
		for _, id := range peers {
			caller.Go(id, ClassQuery, methodCustom, body, testTimeout, done)
		}
	})
	fanOuts.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
}

// generateArrivals runs arrive b.N times as a Poisson process. It waits on a timerfd, which wakes the process
// as a socket does. Go's own timers would group the arrivals by millisecond.
func generateArrivals(b *testing.B, rate float64, arrive func(index int, arrivalTime time.Duration)) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	assertion.RequireNoError(b, err)
	timer := os.NewFile(uintptr(descriptor), "timerfd")
	defer timer.Close()
	poller, err := timer.SyscallConn()
	assertion.RequireNoError(b, err)
	random, arrivalTime := rand.New(rand.NewPCG(1, 1)), readClock()
	for index := range b.N {
		arrivalTime += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
		assertion.RequireNoError(b, poller.Read(func(descriptor uintptr) bool {
			delay := arrivalTime - readClock()
			if delay > 0 {
				assertion.RequireNoError(b, unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil))
			}
			return delay <= 0
		}))
		arrive(index, arrivalTime)
	}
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
		assertion.RequireNoError(b, syscall.Getrusage(who, &usage))
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}

func startPeerProcess(network *testNetwork, id shardmap.NodeID, issuerDirectory string) (stop func()) {
	command := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkPeerProcess$", "-test.benchtime=1x",
		"-batch-interval="+batchIntervalFlag.String())
	command.Env = append(os.Environ(), peerVariable+"="+strings.Join([]string{string(id), network.faultDirectory, issuerDirectory}, "\n"))
	input, err := command.StdinPipe()
	assertion.RequireNoError(network, err)
	output, err := command.StderrPipe()
	assertion.RequireNoError(network, err)
	assertion.RequireNoError(network, command.Start())
	address, err := bufio.NewReader(output).ReadString('\n')
	assertion.RequireNoError(network, err)
	network.nodes.Store(id, shardmap.Node{ID: id, Region: "b", Address: strings.TrimSpace(address)})
	return func() {
		assertion.RequireNoError(network, input.Close())
		assertion.RequireNoError(network, command.Wait())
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
