package wal

import (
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
	if err != nil || category != segmentCategory || runtime.GOMAXPROCS(0) > 1 || !setDirect(file, true) || getAsyncQueue() == nil {
		return file, err
	}
	return asyncSegment{file}, nil
}

// asyncSegment is written only by WriteAt, which returns once its data is durable.
type asyncSegment struct{ vfs.File }

func (s asyncSegment) WriteAt(data []byte, offset int64) (int, error) {
	return getAsyncQueue().writeDurably(s.Fd(), data, offset)
}

func (asyncSegment) SyncData() error { return nil }

// controlBlock is the kernel's struct iocb on a little-endian machine.
type controlBlock struct {
	_                       uint64
	_, writeFlags           uint32
	operation, _            uint16
	descriptor              uint32
	buffer, size, offset, _ uint64
	flags, eventDescriptor  uint32
}

// completionEvent is the kernel's struct io_event.
type completionEvent struct{ _, _, result, _ int64 }

const (
	operationWrite  = 1 // IOCB_CMD_PWRITE
	flagSignalEvent = 1 // IOCB_FLAG_RESFD
)

// asyncQueue runs one write at a time, and waits for it in the runtime's poller.
type asyncQueue struct {
	context         uintptr
	eventDescriptor int
	events          syscall.RawConn

	mutex sync.Mutex
	block controlBlock
}

// getAsyncQueue returns nil if the kernel refuses asynchronous I/O.
var getAsyncQueue = sync.OnceValue(func() *asyncQueue {
	q := new(asyncQueue)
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
})

// writeDurably equals pwrite followed by fdatasync. Its system calls are raw, so they do not wake the runtime's monitor.
func (q *asyncQueue) writeDurably(descriptor uintptr, data []byte, offset int64) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var pinner runtime.Pinner
	pinner.Pin(unsafe.SliceData(data))
	defer pinner.Unpin()
	q.block = controlBlock{
		operation: operationWrite, writeFlags: unix.RWF_DSYNC, descriptor: uint32(descriptor), flags: flagSignalEvent, eventDescriptor: uint32(q.eventDescriptor),
		buffer: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))), size: uint64(len(data)), offset: uint64(offset),
	}
	var event completionEvent
	var errno syscall.Errno
	isSubmitted := false
	// Read forgets the signals that precede it, so the write is submitted from within it.
	err := q.events.Read(func(uintptr) (isDone bool) {
		var eventCount uintptr
		if isSubmitted {
			var noWait unix.Timespec
			eventCount, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&noWait)), 0)
		} else {
			block := &q.block
			_, _, errno = unix.RawSyscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&block)))
			isSubmitted = true
		}
		return errno != 0 || eventCount == 1
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	case event.result < 0:
		return 0, syscall.Errno(-event.result)
	case event.result < int64(len(data)):
		return int(event.result), io.ErrShortWrite
	}
	return len(data), nil
}
