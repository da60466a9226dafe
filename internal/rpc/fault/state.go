// Package fault injects network, clock and disk faults into the nodes of a local cluster.
//
// The faults of a whole cluster are one State, kept in a directory that every node reads. A node that
// is given no such directory has a nil *Injector, which injects nothing.
package fault

import (
	"errors"
	"fmt"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// AllNodes is the target that matches every node. Any other target is a node id or a region.
const AllNodes = "*"

// State holds every fault in force. The maps are keyed by target, and the most specific target applies.
type State struct {
	RoundTrips   []RoundTrip              `json:"round_trips,omitempty"`
	Partitions   []Partition              `json:"partitions,omitempty"`
	ClockOffsets map[string]time.Duration `json:"clock_offsets_ns,omitempty"`
	Stalls       map[string]Stall         `json:"stalls,omitempty"`
	// PacketLoss is the probability that a message sent by the target needs a retransmission.
	PacketLoss map[string]float64 `json:"packet_loss,omitempty"`
	// Jitter is the mean of an exponential delay of each message that the target sends.
	Jitter map[string]time.Duration `json:"jitter_ns,omitempty"`
	Disks  map[string]Disk          `json:"disks,omitempty"`
	// Policies names the naive policies that replace the production ones, for comparisons in benchmarks.
	Policies []string `json:"policies,omitempty"`
}

// RoundTrip is the delay between two regions. Each direction takes half of it.
type RoundTrip struct {
	Regions  [2]string     `json:"regions"`
	Duration time.Duration `json:"duration_ns"`
}

// Partition silently blocks the traffic between two targets.
type Partition struct {
	From string `json:"from"`
	// To is empty for every node outside From. From is empty for every node outside To.
	To string `json:"to"`
	// OneWay blocks only what From sends to To.
	OneWay bool `json:"one_way,omitempty"`
	// FlapInterval, if positive, alternates the link between blocked and open at this interval.
	FlapInterval time.Duration `json:"flap_interval_ns,omitempty"`
}

// Stall delays a random share of the query calls that a node receives, each independently of the others.
type Stall struct {
	Probability float64       `json:"probability"`
	Duration    time.Duration `json:"duration_ns"`
}

// Disk holds the faults of a node's file system.
type Disk struct {
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"` // Added to every fsync.
	Full      bool          `json:"full,omitempty"`          // Writes fail with ENOSPC.
	FailSync  bool          `json:"fail_sync,omitempty"`     // Every fsync fails with EIO.
}

func newState() *State {
	return &State{
		ClockOffsets: map[string]time.Duration{},
		Stalls:       map[string]Stall{},
		PacketLoss:   map[string]float64{},
		Jitter:       map[string]time.Duration{},
		Disks:        map[string]Disk{},
	}
}

// Heal removes every fault except the round trips, the clock offsets and the policies.
func (s *State) Heal() {
	s.Partitions = nil
	clear(s.Stalls)
	clear(s.PacketLoss)
	clear(s.Jitter)
	clear(s.Disks)
}

func (s *State) validate() error {
	var problems []error
	for _, partition := range s.Partitions {
		if partition.From == partition.To {
			problems = append(problems, fmt.Errorf("partition: both sides are %q", partition.From))
		}
		if partition.FlapInterval < 0 {
			problems = append(problems, fmt.Errorf("partition: flap interval %v is negative", partition.FlapInterval))
		}
	}
	for target, stall := range s.Stalls {
		if !(stall.Probability >= 0 && stall.Probability <= 1) {
			problems = append(problems, fmt.Errorf("stall of %q: probability %v is outside 0 to 1", target, stall.Probability))
		}
		if stall.Duration < 0 {
			problems = append(problems, fmt.Errorf("stall of %q: duration %v is negative", target, stall.Duration))
		}
	}
	for target, probability := range s.PacketLoss {
		if !(probability >= 0 && probability < 1) {
			problems = append(problems, fmt.Errorf("packet loss of %q: probability %v must be at least 0 and below 1", target, probability))
		}
	}
	for target, mean := range s.Jitter {
		if mean < 0 {
			problems = append(problems, fmt.Errorf("jitter of %q: mean %v is negative", target, mean))
		}
	}
	for target, disk := range s.Disks {
		if disk.SyncDelay < 0 {
			problems = append(problems, fmt.Errorf("disk of %q: sync delay %v is negative", target, disk.SyncDelay))
		}
	}
	return errors.Join(problems...)
}

func (s *State) findRoundTrip(from, to string) time.Duration {
	for _, roundTrip := range s.RoundTrips {
		if roundTrip.Regions == [2]string{from, to} || roundTrip.Regions == [2]string{to, from} {
			return roundTrip.Duration
		}
	}
	return 0
}

// IsBlocked reports whether a partition blocks what from sends to to at the time now.
func (s *State) IsBlocked(from, to *shardmap.Node, now time.Time) bool {
	for _, partition := range s.Partitions {
		if partition.FlapInterval > 0 && now.UnixNano()/int64(partition.FlapInterval)%2 == 1 {
			continue
		}
		if partition.coversDirection(from, to) || !partition.OneWay && partition.coversDirection(to, from) {
			return true
		}
	}
	return false
}

func (p Partition) coversDirection(from, to *shardmap.Node) bool {
	return from.ID != to.ID && isOnSide(from, p.From, p.To) && isOnSide(to, p.To, p.From)
}

func isOnSide(node *shardmap.Node, side, otherSide string) bool {
	if side == "" {
		return !matchesTarget(node, otherSide)
	}
	return matchesTarget(node, side)
}

// matchesTarget reports whether target is the node's id, its region or AllNodes.
func matchesTarget(node *shardmap.Node, target string) bool {
	return target == string(node.ID) || target == node.Region || target == AllNodes
}

// findSetting returns the value of the most specific target that matches node, or the zero value.
func findSetting[T any](settings map[string]T, node *shardmap.Node) T {
	if value, found := settings[string(node.ID)]; found {
		return value
	}
	if value, found := settings[node.Region]; found {
		return value
	}
	return settings[AllNodes]
}
