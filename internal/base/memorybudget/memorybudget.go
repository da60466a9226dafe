// Package memorybudget bounds the memory of the large answers that one node holds at a time.
package memorybudget

import (
	"context"
	"math"

	"golang.org/x/sync/semaphore"
)

const (
	// An answer of up to maxUnreservedBytes does not count.
	maxUnreservedBytes = 256 << 10
	// Answers of up to maxMediumBytes have a share of their own, so that larger ones cannot exclude them.
	maxMediumBytes = 4 << 20
	// Each share is one part in shareDivisor of the node's memory. An answer exists in up to three copies.
	shareDivisor = 12
)

// Budget is the memory for answers. It is safe for concurrent use.
type Budget struct {
	// ShareBytes bounds the medium answers, and also the large ones. A single answer may exceed it.
	ShareBytes    int64
	medium, large *semaphore.Weighted
}

// New returns the budget of a node with memoryLimitBytes. 0 means no limit.
func New(memoryLimitBytes int64) *Budget {
	if memoryLimitBytes == 0 {
		memoryLimitBytes = math.MaxInt64
	}
	shareBytes := memoryLimitBytes / shareDivisor
	return &Budget{shareBytes, semaphore.NewWeighted(shareBytes), semaphore.NewWeighted(shareBytes)}
}

// Reservation is the part of a Budget that one answer holds. The zero value holds nothing.
type Reservation struct {
	share     *semaphore.Weighted
	sizeBytes int64
}

func (b *Budget) describeReservation(sizeBytes int) Reservation {
	switch {
	case sizeBytes <= maxUnreservedBytes:
		return Reservation{}
	case sizeBytes <= maxMediumBytes:
		return Reservation{b.medium, min(int64(sizeBytes), b.ShareBytes)}
	default:
		return Reservation{b.large, min(int64(sizeBytes), b.ShareBytes)}
	}
}

// TryReserve raises held to at least sizeBytes, and reports whether there was room.
// If not, it releases held, so that the answers that compete with it can finish.
func (b *Budget) TryReserve(held *Reservation, sizeBytes int) bool {
	needed := b.describeReservation(sizeBytes)
	if needed.sizeBytes <= held.sizeBytes {
		return true
	}
	if needed.share != held.share {
		held.Release()
	}
	if !needed.share.TryAcquire(needed.sizeBytes - held.sizeBytes) {
		held.Release()
		return false
	}
	*held = needed
	return true
}

// WaitForRoom reserves sizeBytes, for which TryReserve has failed, after the calls that already wait.
func (b *Budget) WaitForRoom(ctx context.Context, sizeBytes int) (Reservation, error) {
	needed := b.describeReservation(sizeBytes)
	if err := needed.share.Acquire(ctx, needed.sizeBytes); err != nil {
		return Reservation{}, err
	}
	return needed, nil
}

// Release empties the reservation.
func (r *Reservation) Release() {
	if r.share != nil {
		r.share.Release(r.sizeBytes)
		*r = Reservation{}
	}
}
