package localcluster

import (
	"os"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// getProcessAttributes keeps the terminal's signals from a node, and kills it when the launcher dies.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// initialCores is read before any thread of this process can have been pinned.
var initialCores = func() (cores unix.CPUSet) {
	_ = unix.SchedGetaffinity(0, &cores)
	return cores
}()

// initialAttributes is read before RaisePriority can have been called. It is nil if that failed.
var initialAttributes, _ = unix.SchedGetAttr(0, 0)

// ListCores returns the cores that this process may use, or none where that is unknown.
func ListCores() (cores []int) {
	for core := 0; len(cores) < initialCores.Count(); core++ {
		if initialCores.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func (p schedulingPolicy) setAttributes(threadID int) {
	if initialAttributes == nil || initialAttributes.Policy != unix.SCHED_NORMAL {
		return
	}
	attributes := unix.SchedAttr{Nice: initialAttributes.Nice + p.niceIncrement, Runtime: uint64(p.timeSlice)}
	if p.usesBatchClass {
		attributes.Policy = unix.SCHED_BATCH
	}
	_ = unix.SchedSetAttr(threadID, &attributes, 0)
}

// applyToProcess sets the attributes of this process's threads, which later threads inherit.
func (p schedulingPolicy) applyToProcess() {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		p.setAttributes(thread.PID)
	}
}

var priorityRequests struct {
	sync.Mutex
	count int
}

// RaisePriority gives this process a router's priority until every caller has called restore.
// A client that measures latency would otherwise count its own wait for a core.
func RaisePriority() (restore func()) {
	priorityRequests.Lock()
	defer priorityRequests.Unlock()
	priorityRequests.count++
	schedulingPolicy{timeSlice: priorityTimeSlice}.applyToProcess()
	return func() {
		priorityRequests.Lock()
		defer priorityRequests.Unlock()
		if priorityRequests.count--; priorityRequests.count == 0 {
			schedulingPolicy{}.applyToProcess()
		}
	}
}

// applyToThread sets the policy of this thread, which the processes that it starts inherit. Only a
// privileged thread could undo that. Errors are ignored, because they only cost CPU.
func (p schedulingPolicy) applyToThread() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(p.timerSlack), 0, 0, 0)
	p.setAttributes(0)
	if len(p.cores) > 0 {
		var cores unix.CPUSet
		for _, core := range p.cores {
			cores.Set(core)
		}
		_ = unix.SchedSetaffinity(0, &cores)
	}
}
