package uptime

import "golang.org/x/sys/unix"

// bootClockID continues during sleep, unlike the clock of that name on Linux.
const bootClockID = unix.CLOCK_MONOTONIC_RAW
