package fault

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// Injector applies a cluster's faults to one node. It is safe for concurrent use.
// A nil *Injector injects nothing.
type Injector struct {
	directory string
	self      shardmap.Node
	version   *sharedVersion
	cached    atomic.Pointer[versionedState]
}

// versionedState is a State that is at least as new as version.
type versionedState struct {
	version uint64
	state   *State
	// The node's own settings in state. Looking them up for each call would distort the benchmarks.
	clockOffset, jitter time.Duration
	packetLoss          float64
	stall               Stall
}

func newVersionedState(version uint64, state *State, self *shardmap.Node) *versionedState {
	return &versionedState{
		version: version, state: state, clockOffset: findSetting(state.ClockOffsets, self), jitter: findSetting(state.Jitter, self),
		packetLoss: findSetting(state.PacketLoss, self), stall: findSetting(state.Stalls, self),
	}
}

// Open returns an Injector that follows the faults that Update stores in directory.
// An empty directory name gives a nil Injector.
func Open(directory string, self shardmap.Node) (*Injector, error) {
	if directory == "" {
		return nil, nil
	}
	version, err := mapVersion(directory)
	if err != nil {
		return nil, fmt.Errorf("open fault directory: %w", err)
	}
	initialVersion := version.load()
	state, err := ReadState(directory)
	if err != nil {
		return nil, fmt.Errorf("open fault directory: %w", err)
	}
	injector := &Injector{directory: directory, self: self, version: version}
	injector.cached.Store(newVersionedState(initialVersion, state, &self))
	return injector, nil
}

func (i *Injector) loadState() *State { return i.loadSettings().state }

func (i *Injector) loadSettings() *versionedState {
	cached, version := i.cached.Load(), i.version.load()
	if cached.version == version {
		return cached
	}
	state, err := ReadState(i.directory)
	if err != nil {
		return cached // The next call retries.
	}
	cached = newVersionedState(version, state, &i.self)
	i.cached.Store(cached)
	return cached
}

// Now returns the node's wall clock. The offset can change at any time, so durations are measured with time.Now.
func (i *Injector) Now() time.Time {
	if i == nil {
		return time.Now()
	}
	return time.Now().Add(i.loadSettings().clockOffset)
}

// HasPolicy reports whether State.Policies holds name.
func (i *Injector) HasPolicy(name string) bool {
	return i != nil && slices.Contains(i.loadState().Policies, name)
}

// SampleStall returns the delay of one received query call.
func (i *Injector) SampleStall() time.Duration {
	if i == nil {
		return 0
	}
	if stall := i.loadSettings().stall; stall.Probability > 0 && rand.Float64() < stall.Probability {
		return stall.Duration
	}
	return 0
}
