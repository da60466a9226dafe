package eventloop

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// watchdog is a kernel timer. Setting one of the Go runtime would wake a thread. A nil *watchdog never expires.
type watchdog struct {
	descriptor int
	file       *os.File
	expiry     time.Duration // By readClock. It remains when the timer is stopped.
	hadExpired bool          // When the current round began.
}

func openWatchdog() (*watchdog, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create the event loop's watchdog: %w", err)
	}
	return &watchdog{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "watchdog")}, nil
}

// beginRound makes the timer expire one to three times watchdogTimeout after now. Frequent rounds share a system call.
func (w *watchdog) beginRound(now time.Duration) {
	if w == nil {
		return
	}
	wasStopped := w.hadExpired
	w.hadExpired = now > w.expiry
	if wasStopped || w.expiry-now < watchdogTimeout {
		w.expiry = now + 3*watchdogTimeout
		setTimer(w.descriptor, 3*watchdogTimeout)
	}
}

// endRound stops the timer if rounds are so rare that it would probably wake an idle process.
func (w *watchdog) endRound() {
	if w != nil && w.hadExpired {
		setTimer(w.descriptor, 0)
	}
}

// waitForTimeout returns false after close. Its system call is raw, so a spurious expiry does not also wake the runtime's monitor.
func (w *watchdog) waitForTimeout() bool {
	connection, err := w.file.SyscallConn()
	return err == nil && connection.Read(func(descriptor uintptr) (hasExpired bool) {
		var expiryCount uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
		return errno == 0
	}) == nil
}

func (w *watchdog) close() {
	if w != nil {
		_ = w.file.Close() // A timer has no data to lose.
	}
}

// setTimer makes a timerfd expire after timeout, or never if that is 0. It also clears an earlier expiry.
func setTimer(descriptor int, timeout time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	assertSuccess("timerfd_settime", errno)
}
