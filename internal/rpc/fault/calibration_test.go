package fault

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

var calibrationTime = flag.Duration("calibrate", 0, "compare the loss model with loopback TCP for this long; see journal/fault-injection.md")

const calibrationMessageBytes = 2800

// TestLossModelIsNoMilderThanTCP needs a loopback interface that drops 5% of its packets.
func TestLossModelIsNoMilderThanTCP(t *testing.T) {
	if *calibrationTime == 0 {
		t.Skip("requires -calibrate")
	}
	for _, rate := range []float64{30, 300, 1000, 3300} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			var sendTimes []time.Duration
			for at := time.Duration(0); at < *calibrationTime; at += time.Duration(rand.ExpFloat64() / rate * 1e9) {
				sendTimes = append(sendTimes, at)
			}
			measured, modelled := measureEchoes(t, sendTimes), modelEchoes(t, sendTimes)
			for _, limit := range []time.Duration{2, 5, 12, 50, 500} {
				limit *= time.Millisecond
				t.Logf("over %v: TCP %.2f%%, model %.2f%%", limit, 100*computeShareAbove(measured, limit), 100*computeShareAbove(modelled, limit))
			}
			if deadline := 50 * time.Millisecond; computeShareAbove(modelled, deadline) < computeShareAbove(measured, deadline)/2 {
				t.Errorf("the model delays under half as many calls beyond %v as TCP does", deadline)
			}
		})
	}
}

func computeShareAbove(delays []time.Duration, limit time.Duration) float64 {
	slices.Sort(delays)
	index, _ := slices.BinarySearch(delays, limit)
	return 1 - float64(index)/float64(len(delays))
}

func measureEchoes(t *testing.T, sendTimes []time.Duration) (delays []time.Duration) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assertion.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	assertion.RequireNoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	assertion.RequireNoError(t, err)
	go func() {
		defer accepted.Close()
		_, _ = io.Copy(struct{ io.Writer }{accepted}, struct{ io.Reader }{accepted}) // The wrappers prevent splice.
	}()
	start := time.Now()
	go func() {
		message := make([]byte, calibrationMessageBytes)
		for _, at := range sendTimes {
			time.Sleep(at - time.Since(start))
			binary.LittleEndian.PutUint64(message, uint64(time.Since(start)))
			_, _ = dialed.Write(message) // The reader reports a failure.
		}
	}()
	message := make([]byte, calibrationMessageBytes)
	for range sendTimes {
		_, err := io.ReadFull(dialed, message)
		assertion.RequireNoError(t, err)
		delays = append(delays, time.Since(start)-time.Duration(binary.LittleEndian.Uint64(message)))
	}
	return delays
}

func modelEchoes(t *testing.T, sendTimes []time.Duration) []time.Duration {
	directory := t.TempDir()
	assertion.RequireNoError(t, Update(directory, func(state *State) { state.PacketLoss = map[string]float64{AllNodes: 0.05} }))
	injector, err := Open(directory, shardmap.Node{ID: "sender"})
	assertion.RequireNoError(t, err)
	times := slices.Clone(sendTimes)
	for range 2 { // The call, then its reply.
		link := injector.NewLink(shardmap.Node{ID: "receiver"})
		var lastSend, lastArrival time.Duration
		for index, at := range times {
			lastArrival = max(lastArrival, at+link.SampleDelay(at-lastSend))
			times[index], lastSend = lastArrival, at
		}
	}
	for index := range times {
		times[index] -= sendTimes[index]
	}
	return times
}
