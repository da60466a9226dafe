package wal

import (
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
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
	return &asyncSegment{File: file, queue: getAsyncQueue(), hasSyncedWrites: getAsyncQueue().honorsSyncFlag(file)}, nil
}

// asyncSegment is written only by WriteAt. A request that the kernel does not accept is repeated as the blocking call,
// which either works or reports the cause.
type asyncSegment struct {
	vfs.File
	queue *asyncQueue
	// hasSyncedWrites is set if each write request also syncs its data, which saves a commit one request and one wakeup.
	hasSyncedWrites bool
	// The writes since the last SyncData.
	writeCount, syncedWriteCount int
}

func (s *asyncSegment) WriteAt(data []byte, offset int64) (int, error) {
	var pinner runtime.Pinner
	pinner.Pin(unsafe.SliceData(data))
	defer pinner.Unpin()
	block := controlBlock{
		operation: operationWrite, descriptor: uint32(s.Fd()),
		buffer: uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))), size: uint64(len(data)), offset: uint64(offset),
	}
	if s.hasSyncedWrites {
		block.writeFlags = unix.RWF_DSYNC
	}
	s.writeCount++
	size, err := s.queue.runRequest(block)
	switch {
	case errors.Is(err, errNotSubmitted):
		return s.File.WriteAt(data, offset)
	case err == nil && size < len(data):
		return size, io.ErrShortWrite
	case err == nil && s.hasSyncedWrites:
		s.syncedWriteCount++
	}
	return size, err
}

// SyncData is a request of its own, unless it follows only writes that have synced their data.
func (s *asyncSegment) SyncData() error {
	isSynced := s.writeCount > 0 && s.syncedWriteCount == s.writeCount
	s.writeCount, s.syncedWriteCount = 0, 0
	if isSynced {
		return nil
	}
	_, err := s.queue.runRequest(controlBlock{operation: operationSyncData, descriptor: uint32(s.Fd())})
	if errors.Is(err, errNotSubmitted) {
		return s.File.SyncData()
	}
	return err
}

// honorsSyncFlag reports whether a write to file with RWF_DSYNC is known to be durable when it completes. That the kernel accepts the flag
// proves nothing: gVisor accepts every flag and ignores it. So the kernel must refuse an undefined flag as Linux does,
// and the file system must be ext4 or XFS, which implement the flag for direct I/O.
func (q *asyncQueue) honorsSyncFlag(file vfs.File) bool {
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &fileSystem) != nil || !slices.Contains([]int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC}, int64(fileSystem.Type)) {
		return false
	}
	_, err := q.runRequest(controlBlock{operation: operationWrite, descriptor: uint32(file.Fd()), writeFlags: undefinedWriteFlag})
	return errors.Is(err, errNotSubmitted) && errors.Is(err, unix.EOPNOTSUPP)
}

var errNotSubmitted = errors.New("the kernel did not accept the asynchronous request")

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
	operationWrite    = 1 // IOCB_CMD_PWRITE
	operationSyncData = 3 // IOCB_CMD_FDSYNC
	flagSignalEvent   = 1 // IOCB_FLAG_RESFD

	undefinedWriteFlag = 1 << 30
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
		return 0, errors.Join(errNotSubmitted, q.errno)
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
