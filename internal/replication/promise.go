package replication

// promise is a node's commitment to admit no op_id, and to issue no timestamp, before a time. All times are Unix milliseconds.
//
// A replica may forget an identity only if no copy of its op can still be logged anywhere. So every member must have made
// the promise, and it must survive a crash. It cannot be withdrawn. Only the methods of promise change its fields.
type promise struct {
	// Invariant: durableRejectBefore <= rejectBefore, and neither decreases. Peers hear only the durable one.
	// Invariant: rejectBefore <= timekeeper.clock, so no timestamp breaks the promise.
	rejectBefore        int64
	durableRejectBefore int64
	// minIdentityTime is the time of the oldest op_id in the retry window. rejectBefore trails it while a full replica is away.
	minIdentityTime int64
	// nextRejectBefore waits until the entriesBeforePromise of every replica are replicated.
	nextRejectBefore int64
}

// isExpired reports whether an op_id with identityTime is refused. 0 stands for no op_id.
func (p *promise) isExpired(identityTime int64) bool {
	return identityTime != 0 && identityTime < max(p.rejectBefore, p.minIdentityTime)
}

func (p *promise) raiseMinIdentityTime(unixMilli int64) {
	p.minIdentityTime = max(p.minIdentityTime, unixMilli)
}

// hasProposal reports whether nextRejectBefore would raise the promise.
func (p *promise) hasProposal() bool { return p.nextRejectBefore > p.rejectBefore }

func (p *promise) propose(rejectBefore int64) { p.nextRejectBefore = rejectBefore }

// tryRaise returns false if rejectBefore is promised already.
func (p *promise) tryRaise(rejectBefore int64) bool {
	isHigher := rejectBefore > p.rejectBefore
	p.rejectBefore = max(p.rejectBefore, rejectBefore)
	return isHigher
}

// recordDurable takes a promise from a record that has been committed or recovered.
func (p *promise) recordDurable(rejectBefore int64) {
	p.rejectBefore, p.durableRejectBefore = max(p.rejectBefore, rejectBefore), max(p.durableRejectBefore, rejectBefore)
}
