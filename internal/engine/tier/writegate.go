package tier

import (
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/model/schema"
)

// lease is the time during which a copy may serve without a further update. It is guarded by writeGate.mutex.
type lease struct {
	expiry time.Time
	// collections holds those of which the copy may have entities or bounds. One is added before the first update that
	// reads it. So a write to any other collection was applied before that update reads the index, and is in it.
	collections schema.CollectionSet
	// The copy has every write that was applied before confirmedAsOf.
	confirmedAsOf time.Time
	// The latest update, which may be in transit, has every write that was applied before sentAsOf.
	sentAsOf time.Time
}

type heldReply struct {
	collections schema.CollectionSet
	appliedAt   time.Time
	// expiry ends the leases that were in force at first. A copy renews its lease only with an update that has the write.
	expiry time.Time
	send   func()
}

// lacksWrite reports whether the copy may answer a query without the write of reply, while the lease lasts.
func (l *lease) lacksWrite(reply *heldReply) bool {
	return l.collections.Overlaps(reply.collections) && !l.confirmedAsOf.After(reply.appliedAt)
}

// writeGate holds the reply to a write while a top tier or a reader could still answer a query without that write.
// Its methods accept a nil lease, which belongs to a copy in another region.
type writeGate struct {
	mutex  sync.Mutex
	leases []*lease // Includes every lease that has not expired.
	held   []heldReply
}

// holdReply reports whether the reply waits for an update that has not been started.
func (g *writeGate) holdReply(reply heldReply, now time.Time) (needsUpdate bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isBlocked(&reply, now) {
		reply.send()
		return false
	}
	reply.expiry = slices.MaxFunc(g.leases, func(a, b *lease) int { return a.expiry.Compare(b.expiry) }).expiry
	g.held = append(g.held, reply)
	return len(g.held) == 1 || slices.ContainsFunc(g.leases, func(l *lease) bool { return !l.sentAsOf.After(reply.appliedAt) })
}

func (g *writeGate) isBlocked(reply *heldReply, now time.Time) bool {
	return slices.ContainsFunc(g.leases, func(l *lease) bool { return now.Before(l.expiry) && l.lacksWrite(reply) })
}

// beginUpdate must precede the reading of the changes for an update, so that a later write is held for it.
func (g *writeGate) beginUpdate(l *lease, collections schema.CollectionSet, expiry, now time.Time) {
	if l == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	l.sentAsOf, l.collections = now, collections
	if expiry.After(l.expiry) { // If the hold time has fallen, the copy keeps its longer lease until the update arrives.
		l.expiry = expiry
	}
	if !slices.Contains(g.leases, l) {
		g.leases = append(g.leases, l)
	}
}

func (g *writeGate) endLease(l *lease) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leases = slices.DeleteFunc(g.leases, func(other *lease) bool { return other == l })
}

// confirm records that a copy has the writes applied before asOf, and reports whether a reply still waits for it.
func (g *writeGate) confirm(l *lease, asOf, now time.Time) (isAwaited bool) {
	if l == nil {
		return false
	}
	g.mutex.Lock()
	if asOf.After(l.confirmedAsOf) {
		l.confirmedAsOf = asOf
	}
	g.mutex.Unlock()
	g.releaseReplies(now)
	return g.isAwaited(l)
}

func (g *writeGate) isAwaited(l *lease) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return l != nil && slices.ContainsFunc(g.held, func(reply heldReply) bool { return l.lacksWrite(&reply) })
}

// releaseReplies sends the replies that nothing blocks. It returns when an expiry may release others, or the zero time.
func (g *writeGate) releaseReplies(now time.Time) (wakeAt time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leases = slices.DeleteFunc(g.leases, func(l *lease) bool { return !now.Before(l.expiry) })
	g.held = slices.DeleteFunc(g.held, func(reply heldReply) bool {
		if now.Before(reply.expiry) && g.isBlocked(&reply, now) {
			wakeAt = selectEarlier(wakeAt, reply.expiry)
			return false
		}
		reply.send()
		return true
	})
	for index := 0; index < len(g.leases) && len(g.held) > 0; index++ {
		wakeAt = selectEarlier(wakeAt, g.leases[index].expiry)
	}
	return wakeAt
}
