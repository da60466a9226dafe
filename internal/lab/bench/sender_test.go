package bench

import (
	"context"
	"io"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

// The regular thread stalls for 500 ms at its first request.
func TestSpareThreadKeepsTheSchedule(t *testing.T) {
	const rate = 4000
	synctest.Test(t, func(t *testing.T) {
		opened, err := openSession(t.Context(), &modelSystem{}, Options{Seed: 1, ItemCount: 1000, Output: io.Discard})
		if err != nil {
			t.Fatal(err)
		}
		var mutex sync.Mutex
		var stall sync.Once
		isSent := map[time.Time]bool{}
		kind := traffic{getRate: func(*phase) float64 { return rate }, maxLatency: 60 * time.Millisecond, maxConnections: 100, sendRequest: func(w *worker) {
			mutex.Lock()
			if delay := time.Since(w.request.scheduled); isSent[w.request.scheduled] || delay < 0 || delay > 2*time.Millisecond {
				t.Errorf("a request is sent after %v; repeated is %t", delay, isSent[w.request.scheduled])
			}
			isSent[w.request.scheduled] = true
			mutex.Unlock()
			if w.sender.share > 0 {
				stall.Do(func() { time.Sleep(500 * time.Millisecond) })
			}
		}}
		tested := &trial{session: opened, clients: newRegionClients(&opened.topology), threads: []*sendThread{{loop: eventloop.NewManual()}, {loop: eventloop.NewManual(), takeoverDelay: time.Millisecond}}}
		tested.addSenders(tested.threads, kind, []phase{{}})
		tested.schedules[0].start = tested.beginPhase(phase{}).start
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var running sync.WaitGroup
		for _, thread := range tested.threads {
			running.Go(func() {
				defer thread.Close()
				thread.openConnections(ctx)
				thread.runSchedules(ctx)
			})
		}
		running.Wait()
		if math.Abs(float64(len(isSent)-rate)) > 4*math.Sqrt(rate) {
			t.Errorf("%d requests were sent in 1 s, expected about %d", len(isSent), rate)
		}
	})
}
