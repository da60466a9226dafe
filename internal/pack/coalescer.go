package pack

import (
	"fmt"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/hlc"
	"github.com/feeddb/feeddb/internal/identity"
	"github.com/feeddb/feeddb/internal/operation"
)

// Coalescer reduces the selected entries of a pack to one op for each template, with the same effect:
// the op has the timestamp of the template's last entry, and its increments are multiplied by the
// number of its entries that are not duplicates. Call Reset, then ReadRows until it is done, then NextOp.
type Coalescer struct {
	rows      rowCursor
	templates templateCursor
	uses      []templateUse // By template number.
	// IdentityEnd exceeds the time, in Unix milliseconds, of every identity that ReadRows has inserted.
	IdentityEnd int64
}

type templateUse struct {
	timestamp     hlc.Timestamp
	distinctCount uint32
	isSelected    bool
}

// Reset starts on a pack.
func (c *Coalescer) Reset(source Pack) {
	c.rows, c.templates, c.IdentityEnd = source.newRowCursor(), source.newTemplateCursor(), 0
	c.uses = append(c.uses[:0], make([]templateUse, source.templateCount)...)
}

// ReadRows reads up to maxCount entries, and inserts their identities into identities.
func (c *Coalescer) ReadRows(identities *identity.Table, maxCount int) (isDone bool, err error) {
	for range maxCount {
		if !c.rows.next() {
			return true, c.rows.err
		}
		isNew := true
		if !c.rows.identity.IsZero() {
			if isNew, err = identities.Insert(c.rows.identity); err != nil {
				return true, err
			}
			c.IdentityEnd = max(c.IdentityEnd, c.rows.identity.UnixMilli()+1)
		}
		use := &c.uses[c.rows.template]
		use.timestamp, use.isSelected = max(use.timestamp, c.rows.timestamp), true
		if isNew {
			use.distinctCount++
		}
	}
	return false, nil
}

// NextOp decodes the next op, which has no identity and aliases the pack. found is false after the last.
func (c *Coalescer) NextOp(op *operation.Op) (timestamp hlc.Timestamp, found bool, err error) {
	for c.templates.next() {
		use := &c.uses[len(c.uses)-1-c.templates.unreadCount]
		if !use.isSelected {
			continue
		}
		if err = c.templates.decodeOp(op); err == nil && use.distinctCount != 1 {
			err = multiplyIncrements(op, int64(use.distinctCount))
		}
		return use.timestamp, err == nil, err
	}
	return 0, false, c.templates.reader.Err()
}

// multiplyIncrements removes the increments if factor is 0.
func multiplyIncrements(op *operation.Op, factor int64) error {
	kept := op.Changes[:0]
	for _, change := range op.Changes {
		switch {
		case change.Kind != operation.KindIncrement:
		case factor == 0:
			continue
		case isLargeIncrement(change):
			return fmt.Errorf("%w: %d entries of a pack share the increment %d", codec.ErrMalformed, factor, change.Integer)
		default:
			change.Integer *= factor
		}
		kept = append(kept, change)
	}
	op.Changes = kept
	return nil
}
