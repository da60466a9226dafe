package fault

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

var testNodes = []shardmap.Node{{ID: "a0", Region: "a"}, {ID: "a1", Region: "a"}, {ID: "b0", Region: "b"}, {ID: "c0", Region: "c"}}

// openInjector returns the injector of node a0, and a function that updates its directory.
func openInjector(t *testing.T) (*Injector, func(func(*State))) {
	directory := t.TempDir()
	update := func(change func(*State)) {
		if err := Update(directory, change); err != nil {
			t.Error(err)
		}
	}
	update((*State).Heal)
	injector, err := Open(directory, testNodes[0])
	if err != nil {
		t.Fatal(err)
	}
	return injector, update
}

func TestPartitionsBlockExactlyTheirDirections(t *testing.T) {
	for _, testCase := range []struct {
		partitions []Partition
		expected   string
	}{
		{[]Partition{{From: "a"}}, "a0>b0 a0>c0 a1>b0 a1>c0 b0>a0 b0>a1 c0>a0 c0>a1"},
		{[]Partition{{From: "a1"}}, "a0>a1 a1>a0 a1>b0 a1>c0 b0>a1 c0>a1"},
		{[]Partition{{From: "b", To: "c"}}, "b0>c0 c0>b0"},
		{[]Partition{{From: "b", OneWay: true}}, "b0>a0 b0>a1 b0>c0"},
		{[]Partition{{To: "b", OneWay: true}}, "a0>b0 a1>b0 c0>b0"},
		{[]Partition{{From: "a"}, {From: "b"}}, "a0>b0 a0>c0 a1>b0 a1>c0 b0>a0 b0>a1 b0>c0 c0>a0 c0>a1 c0>b0"},
		{[]Partition{{From: "b", To: "c", FlapInterval: time.Second}}, "b0>c0 c0>b0"},
		{[]Partition{{From: "b", To: "c", FlapInterval: 2 * time.Second}}, ""},
	} {
		var blocked []string
		for _, from := range testNodes {
			for _, to := range testNodes {
				if (&State{Partitions: testCase.partitions}).IsBlocked(&from, &to, time.Unix(2, 0)) {
					blocked = append(blocked, fmt.Sprintf("%s>%s", from.ID, to.ID))
				}
			}
		}
		if actual := strings.Join(blocked, " "); actual != testCase.expected {
			t.Errorf("partitions %v block %q, expected %q", testCase.partitions, actual, testCase.expected)
		}
	}
}

func TestConcurrentUpdatesAreAllInForceOnReturn(t *testing.T) {
	injector, update := openInjector(t)
	var updates sync.WaitGroup
	for _, name := range strings.Fields("p q r s t u v w") {
		updates.Go(func() {
			update(func(state *State) { state.Policies = append(state.Policies, name) })
			if !injector.HasPolicy(name) {
				t.Errorf("policy %s is not in force after Update", name)
			}
		})
	}
	updates.Wait()
	if policies := injector.loadState().Policies; len(policies) != 8 {
		t.Errorf("policies = %v, expected 8", policies)
	}
}

func TestMostSpecificClockOffsetApplies(t *testing.T) {
	injector, update := openInjector(t)
	for index, target := range []string{AllNodes, "a", "a0"} {
		expected := time.Duration(index-2) * time.Hour
		update(func(state *State) { state.ClockOffsets[target], state.ClockOffsets["a1"] = expected, 9*time.Hour })
		if actual := time.Until(injector.Now()).Round(time.Hour); actual != expected {
			t.Errorf("after setting %q: offset = %v, expected %v", target, actual, expected)
		}
	}
}

func TestInvalidUpdateChangesNothing(t *testing.T) {
	injector, _ := openInjector(t)
	for expected, change := range map[string]func(*State){
		"probability NaN": func(state *State) { state.Stalls["a"] = Stall{Probability: math.NaN()} },
		"probability 5":   func(state *State) { state.PacketLoss["a"] = 5 },
		"both sides":      func(state *State) { state.Partitions = []Partition{{From: "a", To: "a"}} },
	} {
		if err := Update(injector.directory, change); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
	if faults := injector.loadState().DescribeFaults(); len(faults) > 0 {
		t.Errorf("faults = %v, expected none", faults)
	}
}

func TestPacketLossAddsRetransmissionDelay(t *testing.T) {
	injector, update := openInjector(t)
	update(func(state *State) {
		state.RoundTrips = []RoundTrip{{Regions: [2]string{"a", "b"}, Duration: 12 * time.Millisecond}}
		state.PacketLoss["a"] = 0.05
	})
	link, counts := injector.NewLink(testNodes[2]), map[time.Duration]float64{}
	const sampleCount = 100_000
	for range sampleCount {
		counts[link.SampleDelay(time.Millisecond)]++
	}
	// The tolerance is over 14 standard deviations.
	for delay, expected := range map[time.Duration]float64{6 * time.Millisecond: 0.95, 19 * time.Millisecond: 0.05 * 0.95} {
		if actual := counts[delay] / sampleCount; math.Abs(actual-expected) > 0.01 {
			t.Errorf("share of delay %v = %v, expected %v", delay, actual, expected)
		}
	}
}

func TestDiskFaultsReachOpenFiles(t *testing.T) {
	injector, update := openInjector(t)
	file, err := injector.WrapFS(vfs.NewMem()).Create("segment", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	for disk, expected := range map[Disk][2]error{{Full: true}: {syscall.ENOSPC, nil}, {FailSync: true}: {nil, syscall.EIO}, {}: {}} {
		update(func(state *State) { state.Disks["a0"] = disk })
		_, writeError := file.Write([]byte("entry"))
		if syncError := file.SyncData(); !errors.Is(writeError, expected[0]) || !errors.Is(syncError, expected[1]) {
			t.Errorf("disk %+v: write and sync returned [%v %v], expected %v", disk, writeError, syncError, expected)
		}
	}
}
