// Package descriptors divides the process's file descriptors, so that accepted connections never take those of its files.
//
// The kernel always assigns the lowest unused descriptor. So the listeners need not count their connections: each
// refuses a connection while all descriptors below its reserve are in use.
package descriptors

import (
	"errors"
	"log/slog"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// Reserve is the part of the descriptor limit that a listener leaves to others, as a divisor.
type Reserve int

const (
	// ReserveForPeersAndFiles is what clients leave.
	ReserveForPeersAndFiles Reserve = 4
	// ReserveForFiles is what other nodes leave, for files and dialed connections.
	ReserveForFiles Reserve = 8

	// maxDividedLimit bounds the reserves under a high limit.
	maxDividedLimit = 1 << 15
	logInterval     = 10 * time.Second
)

func readLimit() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, math.MaxInt32))
}

func (r Reserve) countDescriptors(limit int) int { return min(limit, maxDividedLimit) / int(r) }

// CountAvailableForTables returns how many files a cache may keep open: half of ReserveForFiles.
func CountAvailableForTables() int { return ReserveForFiles.countDescriptors(readLimit()) / 2 }

// Gate admits the connections of one listener. It is not safe for concurrent use.
type Gate struct {
	Reserve  Reserve
	Logger   *slog.Logger
	loggedAt time.Time
}

// AdmitConnection reports whether a connection that was just accepted may stay open.
func (g *Gate) AdmitConnection() bool {
	limit := readLimit()
	usableCount := limit - g.Reserve.countDescriptors(limit)
	if lowest, err := findFreeDescriptor(0); lowest <= usableCount && !errors.Is(err, unix.EMFILE) {
		return true
	}
	if time.Since(g.loggedAt) >= logInterval {
		g.loggedAt = time.Now()
		g.Logger.Warn("refusing connections: close idle ones, or raise the limit of open files", "open_files", usableCount, "limit", limit)
	}
	return false
}
