package concurrency

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// pollInterval is about the longest time for which yielding goroutines keep the network from being polled.
const pollInterval = time.Millisecond

var (
	processStart = time.Now()
	nextPollAt   atomic.Int64 // Nanoseconds since processStart.
	pollMutex    sync.Mutex   // Guards the use of the pipe.
	getPollPipe  = sync.OnceValues(openPollPipe)
)

// Yield lets other threads and goroutines run, including those whose sockets have become readable.
// The caller should hold no lock that a query needs.
//
// runtime.Gosched alone does not: a processor polls the network only if no goroutine is runnable, and one
// that has yielded is. With background work on every processor, a request would wait 10 ms or more to be noticed.
// A woken thread can also wait for the kernel's next tick, up to 4 ms, behind one that never blocks.
func Yield() {
	start := readClock()
	isLimited := yieldLimit.isActive(start)
	if isLimited && !yieldLimit.beginYield(start) {
		return
	}
	yieldCore()
	YieldProcessor()
	if isLimited {
		yieldLimit.endYield(start, readClock())
	}
}

// YieldProcessor is Yield for a goroutine that does foreground work, and so keeps its core from other processes.
func YieldProcessor() {
	if !isPollDue() {
		runtime.Gosched()
		return
	}
	pollMutex.Lock() // The other callers block here, which empties the run queues.
	defer pollMutex.Unlock()
	if !isPollDue() {
		return
	}
	if pipe, err := getPollPipe(); err != nil || pipe.waitForPoll() != nil {
		runtime.Gosched()
	}
	nextPollAt.Store(int64(time.Since(processStart) + pollInterval))
}

func isPollDue() bool { return int64(time.Since(processStart)) >= nextPollAt.Load() }

type pollPipe struct {
	reader           syscall.RawConn
	writer           *os.File // Keeps writerDescriptor open.
	writerDescriptor uintptr
	buffer           [1]byte
}

func openPollPipe() (*pollPipe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	connection, err := reader.SyscallConn()
	return &pollPipe{reader: connection, writer: writer, writerDescriptor: writer.Fd()}, err
}

// waitForPoll makes the pipe readable, and blocks until the runtime's poller reports that.
func (p *pollPipe) waitForPoll() error {
	isWritten := false
	return p.reader.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			readByte(descriptor, &p.buffer) // The byte is there.
			return true
		}
		isWritten = writeByte(p.writerDescriptor, &p.buffer)
		return !isWritten
	})
}
