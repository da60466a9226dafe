package resourceusage

import (
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"
)

// Activity says what a process and its machine did. As read, the fields are totals in core-seconds and packets.
// Divided by a duration, they are cores and packets a second. All are 0 where there is no /proc.
type Activity struct {
	User   float64 `json:"user"`
	System float64 `json:"system"`
	// RunQueue is the time in which the process's threads were runnable, and waited for a core.
	RunQueue float64 `json:"run_queue"`

	MachineBusy float64 `json:"machine_busy"`
	DiskWait    float64 `json:"machine_disk_wait"`
	// Stolen is the time in which a core was runnable while the hypervisor ran something else.
	Stolen float64 `json:"machine_stolen"`
	Idle   float64 `json:"machine_idle"`
	// SentPackets counts the TCP segments of the process's network namespace.
	SentPackets float64 `json:"machine_sent_packets"`
}

// ActivitySeries is the time series of one field of an Activity. Kind is the value of the label "kind".
type ActivitySeries struct {
	Name, Kind string
	Value      *float64
}

const (
	processMetric = "feeddb_process_seconds_total"
	machineMetric = "feeddb_machine_seconds_total"
	packetMetric  = "feeddb_machine_sent_packets_total"
)

// ListSeries returns every field.
func (a *Activity) ListSeries() []ActivitySeries {
	return []ActivitySeries{
		{processMetric, "user", &a.User}, {processMetric, "system", &a.System}, {processMetric, "run_queue", &a.RunQueue},
		{machineMetric, "busy", &a.MachineBusy}, {machineMetric, "disk_wait", &a.DiskWait}, {machineMetric, "stolen", &a.Stolen}, {machineMetric, "idle", &a.Idle},
		{packetMetric, "tcp", &a.SentPackets},
	}
}

// AddScaled adds factor times each field of other.
func (a *Activity) AddScaled(other Activity, factor float64) {
	added := other.ListSeries()
	for index, series := range a.ListSeries() {
		*series.Value += factor * *added[index].Value
	}
}

// ReadActivity returns the totals of the calling process and its machine.
func ReadActivity() (activity Activity) {
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := fileSystem.Stat(); err == nil {
			cpu := stat.CPUTotal
			activity = Activity{MachineBusy: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, DiskWait: cpu.Iowait, Stolen: cpu.Steal, Idle: cpu.Idle}
		}
	}
	if process, err := procfs.Self(); err == nil {
		if counters, err := process.Snmp(); err == nil && counters.OutSegs != nil {
			activity.SentPackets = *counters.OutSegs
		}
	}
	activity.ReadProcess(os.Getpid())
	return activity
}

// ReadProcess replaces the process's fields with the totals of the process with pid.
func (a *Activity) ReadProcess(pid int) {
	const ticksPerSecond = 100
	a.User, a.System, a.RunQueue = 0, 0, 0
	if process, err := procfs.NewProc(pid); err == nil {
		if stat, err := process.Stat(); err == nil {
			a.User, a.System = float64(stat.UTime)/ticksPerSecond, float64(stat.STime)/ticksPerSecond
		}
	}
	threads, _ := procfs.AllThreads(pid) // A process that has exited has none.
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			a.RunQueue += float64(stat.WaitingNanoseconds) / 1e9
		}
	}
}

// NewActivityCollector exports ReadActivity.
func NewActivityCollector() prometheus.Collector {
	descriptions := map[string]*prometheus.Desc{}
	for name, help := range map[string]string{
		processMetric: "Time that the process's threads computed, spent in system calls, and waited for a core.",
		machineMetric: "Time that the machine's cores were busy, waited for the disk, were taken by the hypervisor, and were idle.",
		packetMetric:  "Packets that the machine, or the container's network, sent.",
	} {
		descriptions[name] = prometheus.NewDesc(name, help, []string{"kind"}, nil)
	}
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		activity := ReadActivity()
		for _, series := range activity.ListSeries() {
			metrics <- prometheus.MustNewConstMetric(descriptions[series.Name], prometheus.CounterValue, *series.Value, series.Kind)
		}
	})
}
