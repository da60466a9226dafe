package tier

import (
	"time"

	"github.com/feeddb/feeddb/internal/model/schema"
)

// ReaderLease makes Publisher.HoldReply wait for a reader or a viewer copy, neither of which the Publisher feeds.
// It is safe for concurrent use.
type ReaderLease struct {
	gate  *writeGate
	lease lease
}

// NewReaderLease returns a lease that holds nothing until it is renewed.
func (p *Publisher) NewReaderLease() *ReaderLease { return &ReaderLease{gate: &p.gate} }

// Renew holds writes on collections until expiry. It must precede the message that allows a reader to serve until then.
func (l *ReaderLease) Renew(collections schema.CollectionSet, expiry, now time.Time) {
	l.gate.beginUpdate(&l.lease, collections, expiry, now)
}

// Confirm records that the reader has every write that was applied before asOf.
func (l *ReaderLease) Confirm(asOf, now time.Time) { l.gate.confirm(&l.lease, asOf, now) }

// End releases the replies that wait only for this reader.
func (l *ReaderLease) End(now time.Time) {
	l.gate.endLease(&l.lease)
	l.gate.releaseReplies(now)
}
