package localcluster

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/fault"
)

// SetFaults edits the cluster's faults. The change is in force on every node when it returns, and survives
// restarts of nodes. The other fault methods also check that their target exists.
func (c *Cluster) SetFaults(change func(*fault.State)) error {
	return fault.Update(c.directory.joinPath(faultDirectoryName), change)
}

// GetFaults returns the faults in force.
func (c *Cluster) GetFaults() (*fault.State, error) {
	return fault.ReadState(c.directory.joinPath(faultDirectoryName))
}

// Partition silently blocks the traffic between a region or node and all other nodes. Partitions add up.
func (c *Cluster) Partition(target string) error {
	return c.AddPartition(fault.Partition{From: target})
}

// AddPartition adds a partition, which may be partial, one-way or flapping.
func (c *Cluster) AddPartition(partition fault.Partition) error {
	for _, side := range []string{partition.From, partition.To} {
		if err := c.checkTarget(side); side != "" && err != nil {
			return err
		}
	}
	if partition.From+partition.To == fault.AllNodes {
		return errors.New("a partition of all nodes has no other side; name a region or a node")
	}
	return c.SetFaults(func(state *fault.State) {
		if !slices.Contains(state.Partitions, partition) {
			state.Partitions = append(state.Partitions, partition)
		}
	})
}

// Heal removes every partition, packet loss, stall and disk fault. Clock offsets stay.
func (c *Cluster) Heal() error { return c.SetFaults((*fault.State).Heal) }

// SetClockOffset makes the wall clock of a node, a region or fault.AllNodes jump to the real time plus offset.
func (c *Cluster) SetClockOffset(target string, offset time.Duration) error {
	return c.setTargetFault(target, func(state *fault.State) { state.ClockOffsets[target] = offset })
}

// SetStall delays a share of the query calls that target receives.
func (c *Cluster) SetStall(target string, stall fault.Stall) error {
	return c.setTargetFault(target, func(state *fault.State) { state.Stalls[target] = stall })
}

// SetPacketLoss sets the probability that a message from target needs a retransmission.
func (c *Cluster) SetPacketLoss(target string, probability float64) error {
	return c.setTargetFault(target, func(state *fault.State) { state.PacketLoss[target] = probability })
}

// SetJitter delays each message that the target sends by an exponential time with the given mean.
func (c *Cluster) SetJitter(target string, mean time.Duration) error {
	return c.setTargetFault(target, func(state *fault.State) { state.Jitter[target] = mean })
}

// SetDisk makes the disk of target slow, full or failing.
func (c *Cluster) SetDisk(target string, disk fault.Disk) error {
	return c.setTargetFault(target, func(state *fault.State) { state.Disks[target] = disk })
}

func (c *Cluster) setTargetFault(target string, change func(*fault.State)) error {
	if err := c.checkTarget(target); err != nil {
		return err
	}
	return c.SetFaults(change)
}

func (c *Cluster) checkTarget(target string) error {
	if target == fault.AllNodes || slices.Contains(Regions, target) {
		return nil
	}
	if _, found := c.FindNode(target); !found {
		return fmt.Errorf("unknown region or node %q; the regions are %v, and 'feeddb local status' lists the nodes", target, Regions)
	}
	return nil
}
