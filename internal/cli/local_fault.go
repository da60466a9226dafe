package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

func newLocalFaultCommands() []*cobra.Command {
	heal := newAttachedCommand("heal", "Remove every partition, packet loss, stall and disk fault",
		func(_ *cobra.Command, cluster *localcluster.Cluster, _ []string) error { return cluster.Heal() })

	clock, offset := newTargetFaultCommand("clock", "Make the wall clock of running nodes jump", (*localcluster.Cluster).SetClockOffset)
	clock.Flags().DurationVar(offset, "offset", 0, "offset from the real time, such as 500ms or -2h (required)")
	clock.MarkFlagsOneRequired("offset")

	stall, stallFault := newTargetFaultCommand("stall", "Delay a random share of the query calls that nodes receive", (*localcluster.Cluster).SetStall)
	stall.Flags().Float64Var(&stallFault.Probability, "probability", 0.01, "share of the calls, from 0 to 1")
	stall.Flags().DurationVar(&stallFault.Duration, "duration", 200*time.Millisecond, "delay of each such call")

	loss, probability := newTargetFaultCommand("loss", "Delay what nodes send as TCP does when packets are lost", (*localcluster.Cluster).SetPacketLoss)
	loss.Flags().Float64Var(probability, "probability", 0.05, "share of the messages that need a retransmission, from 0 to below 1")

	disk, diskFault := newTargetFaultCommand("disk", "Make the disk of nodes slow, full or failing", (*localcluster.Cluster).SetDisk)
	disk.Flags().DurationVar(&diskFault.SyncDelay, "sync-delay", 0, "time added to every fsync")
	disk.Flags().BoolVar(&diskFault.Full, "full", false, "fail writes with ENOSPC")
	disk.Flags().BoolVar(&diskFault.FailSync, "fail-sync", false, "fail every fsync with EIO")
	disk.MarkFlagsOneRequired("sync-delay", "full", "fail-sync")

	return []*cobra.Command{newLocalPartitionCommand(), heal, clock, stall, loss, disk}
}

// newTargetFaultCommand returns a command that applies a fault to its argument, or to all nodes,
// and the fault's value, for the command's flags to set.
func newTargetFaultCommand[T any](name, short string, apply func(*localcluster.Cluster, string, T) error) (*cobra.Command, *T) {
	value := new(T)
	return newAttachedCommand(name+" [REGION_OR_NODE]", short, func(_ *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
		if len(arguments) == 0 {
			return apply(cluster, fault.AllNodes, *value)
		}
		return apply(cluster, arguments[0], *value)
	}), value
}

func newLocalPartitionCommand() *cobra.Command {
	var partition fault.Partition
	var isOutboundOnly, isInboundOnly bool
	command := newAttachedCommand("partition REGION_OR_NODE", "Silently block the traffic between a region or node and all other nodes",
		func(_ *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
			partition.From, partition.OneWay = arguments[0], isOutboundOnly || isInboundOnly
			if isInboundOnly {
				partition.From, partition.To = partition.To, partition.From
			}
			return cluster.AddPartition(partition)
		})
	flags := command.Flags()
	flags.StringVar(&partition.To, "peer", "", "block only the traffic with this `region or node`")
	flags.BoolVar(&isOutboundOnly, "outbound", false, "block only what REGION_OR_NODE sends")
	flags.BoolVar(&isInboundOnly, "inbound", false, "block only what REGION_OR_NODE receives")
	flags.DurationVar(&partition.FlapInterval, "flap", 0, "alternate between blocked and open at this interval")
	command.MarkFlagsMutuallyExclusive("outbound", "inbound")
	return command
}
