package tier

import (
	"slices"
	"sync"
	"time"
)

// lease is the time during which a copy may serve without a further update. It is guarded by writeGate.mutex.
type lease struct {
	expiry time.Time
	// The copy has every write that was applied before confirmedAsOf.
	confirmedAsOf time.Time
	// The latest update, which may be in transit, has every write that was applied before sentAsOf.
	sentAsOf time.Time
}

type heldReply struct {
	appliedAt time.Time
	// expiry ends the leases that were in force at first. A copy renews its lease only with an update that has the write.
	expiry time.Time
	send   func()
}

// writeGate holds the reply to a write while a copy could still answer a query without that write.
// Its methods accept a nil lease, which belongs to a copy in another region.
type writeGate struct {
	mutex  sync.Mutex
	leases []*lease // Includes every lease that has not expired.
	held   []heldReply
}

// holdReply reports whether the reply waits for an update that has not been started.
func (g *writeGate) holdReply(appliedAt time.Time, send func(), now time.Time) (needsUpdate bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isBlocked(appliedAt, now) {
		send()
		return false
	}
	latest := slices.MaxFunc(g.leases, func(a, b *lease) int { return a.expiry.Compare(b.expiry) })
	g.held = append(g.held, heldReply{appliedAt, latest.expiry, send})
	return len(g.held) == 1 || slices.ContainsFunc(g.leases, func(l *lease) bool { return !l.sentAsOf.After(appliedAt) })
}

func (g *writeGate) isBlocked(appliedAt, now time.Time) bool {
	return slices.ContainsFunc(g.leases, func(l *lease) bool { return now.Before(l.expiry) && !l.confirmedAsOf.After(appliedAt) })
}

// beginUpdate must precede the reading of the changes for an update, so that a later write is held for it.
func (g *writeGate) beginUpdate(l *lease, expiry, now time.Time) {
	if l == nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	l.sentAsOf = now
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
	l.confirmedAsOf = asOf
	g.mutex.Unlock()
	g.releaseReplies(now)
	return g.isAwaited(l)
}

func (g *writeGate) isAwaited(l *lease) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return l != nil && slices.ContainsFunc(g.held, func(reply heldReply) bool { return !l.confirmedAsOf.After(reply.appliedAt) })
}

// releaseReplies sends the replies that nothing blocks. It returns when an expiry may release others, or the zero time.
func (g *writeGate) releaseReplies(now time.Time) (wakeAt time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leases = slices.DeleteFunc(g.leases, func(l *lease) bool { return !now.Before(l.expiry) })
	g.held = slices.DeleteFunc(g.held, func(reply heldReply) bool {
		if now.Before(reply.expiry) && g.isBlocked(reply.appliedAt, now) {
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
