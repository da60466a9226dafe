package fault

import (
	"cmp"
	"fmt"
	"slices"
)

// DescribeFaults returns one line of text for each fault, sorted.
func (s *State) DescribeFaults() (lines []string) {
	addLine := func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) }
	for _, roundTrip := range s.RoundTrips {
		addLine("round trip %s <-> %s: %v", roundTrip.Regions[0], roundTrip.Regions[1], roundTrip.Duration)
	}
	for _, partition := range s.Partitions {
		addLine("partition %v", partition)
	}
	for target, offset := range s.ClockOffsets {
		addLine("clock offset on %s: %v", target, offset)
	}
	for target, stall := range s.Stalls {
		addLine("stall on %s: %v with probability %v", target, stall.Duration, stall.Probability)
	}
	for target, probability := range s.PacketLoss {
		addLine("packet loss from %s: probability %v", target, probability)
	}
	for target, mean := range s.Jitter {
		addLine("jitter from %s: mean %v", target, mean)
	}
	for target, disk := range s.Disks {
		addLine("disk of %s: sync delay %v, full %t, failing sync %t", target, disk.SyncDelay, disk.Full, disk.FailSync)
	}
	for _, policy := range s.Policies {
		addLine("policy %s", policy)
	}
	slices.Sort(lines)
	return lines
}

func (p Partition) String() string {
	arrow, suffix := "<->", ""
	if p.OneWay {
		arrow = "->"
	}
	if p.FlapInterval > 0 {
		suffix = fmt.Sprintf(", flapping every %v", p.FlapInterval)
	}
	return fmt.Sprintf("%s %s %s%s", cmp.Or(p.From, "all others"), arrow, cmp.Or(p.To, "all others"), suffix)
}
