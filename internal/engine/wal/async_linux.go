package wal

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// WithAsyncWrites returns a file system on which the log of a process with one processor commits through the
// kernel's asynchronous I/O. A blocking fsync would hold that processor, and so every query, until the Go runtime
// hands it to another thread. journal/write-rounds.md has the measurements.
func WithAsyncWrites(fileSystem vfs.FS) vfs.FS { return asyncFS{fileSystem} }

type asyncFS struct{ vfs.FS }

func (f asyncFS) Unwrap() vfs.FS { return f.FS }

func (f asyncFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	// Without direct I/O, the kernel would perform the write within the call that submits it.
	needsNoQueue := err != nil || category != segmentCategory || runtime.GOMAXPROCS(0) > 1
	if needsNoQueue || !setDirect(file, true) || getAsyncQueue() == nil {
		return file, err
	}
	return asyncSegment{file, getAsyncQueue()}, nil
}

// asyncSegment is written only by WriteAt. A request that the kernel does not accept is repeated as the blocking call,
// which either works or reports the cause.
type asyncSegment struct {
	vfs.File
	queue *asyncQueue
}

func (s asyncSegment) WriteAt(data []byte, offset int64) (int, error) {
	var pinner runtime.Pinner
	pinner.Pin(unsafe.SliceData(data))
	defer pinner.Unpin()
	size, err := s.queue.runRequest(controlBlock{
		operation: operationWrite, descriptor: uint32(s.Fd()),
		buffer: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))), size: uint64(len(data)), offset: uint64(offset),
	})
	switch {
	case errors.Is(err, errNotSubmitted):
		return s.File.WriteAt(data, offset)
	case err == nil && size < len(data):
		return size, io.ErrShortWrite
	}
	return size, err
}

// SyncData is a request of its own. RWF_DSYNC on the write would save a wakeup, but gVisor accepts that flag and ignores it.
func (s asyncSegment) SyncData() error {
	_, err := s.queue.runRequest(controlBlock{operation: operationSyncData, descriptor: uint32(s.Fd())})
	if errors.Is(err, errNotSubmitted) {
		return s.File.SyncData()
	}
	return err
}

var errNotSubmitted = errors.New("the kernel did not accept the asynchronous request")

// controlBlock is the kernel's struct iocb on a little-endian machine.
type controlBlock struct {
	_, _                    uint64
	operation, _            uint16
	descriptor              uint32
	buffer, size, offset, _ uint64
	flags, eventDescriptor  uint32
}

// completionEvent is the kernel's struct io_event.
type completionEvent struct{ _, _, result, _ int64 }

const (
	operationWrite    = 1 // IOCB_CMD_PWRITE
	operationSyncData = 3 // IOCB_CMD_FDSYNC
	flagSignalEvent   = 1 // IOCB_FLAG_RESFD
)

// asyncQueue runs one request at a time, and waits for it in the runtime's poller.
type asyncQueue struct {
	context         uintptr
	eventDescriptor int
	events          syscall.RawConn
	submitRequest   func(context uintptr, block *controlBlock) syscall.Errno

	advance func(uintptr) bool // advanceRequest, bound once.

	// The request in progress.
	mutex       sync.Mutex
	block       controlBlock
	isSubmitted bool
	errno       syscall.Errno
	event       completionEvent
}

// getAsyncQueue returns nil if the kernel refuses asynchronous I/O.
var getAsyncQueue = sync.OnceValue(newAsyncQueue)

func newAsyncQueue() *asyncQueue {
	q := &asyncQueue{submitRequest: submitRequest}
	q.advance = q.advanceRequest
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 || cpu.IsBigEndian {
		return nil
	}
	var err error
	q.eventDescriptor, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err == nil {
		q.events, err = os.NewFile(uintptr(q.eventDescriptor), "log completions").SyscallConn()
	}
	if err != nil {
		return nil
	}
	return q
}

func submitRequest(context uintptr, block *controlBlock) syscall.Errno {
	_, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&block)))
	return errno
}

// runRequest returns the result of a request. Its system calls are raw, so they do not wake the runtime's monitor.
func (q *asyncQueue) runRequest(block controlBlock) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.block, q.isSubmitted = block, false
	q.block.flags, q.block.eventDescriptor = flagSignalEvent, uint32(q.eventDescriptor)
	// Read forgets the signals that precede it, so the request is submitted from within it.
	switch err := q.events.Read(q.advance); {
	case err != nil:
		return 0, err
	case !q.isSubmitted:
		return 0, errNotSubmitted
	case q.errno != 0:
		return 0, q.errno
	case q.event.result < 0:
		return 0, syscall.Errno(-q.event.result)
	}
	return int(q.event.result), nil
}

func (q *asyncQueue) advanceRequest(uintptr) (isDone bool) {
	if !q.isSubmitted {
		q.errno = q.submitRequest(q.context, &q.block)
		q.isSubmitted = q.errno == 0
		return !q.isSubmitted
	}
	var noWait unix.Timespec
	var eventCount uintptr
	eventCount, _, q.errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, 1, uintptr(unsafe.Pointer(&q.event)), uintptr(unsafe.Pointer(&noWait)), 0)
	if q.errno == unix.EINTR { // There is no event yet, and a signal is pending.
		return false
	}
	return q.errno != 0 || eventCount == 1
}
