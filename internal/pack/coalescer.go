package pack

import (
	"bytes"
	"fmt"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/hlc"
	"github.com/feeddb/feeddb/internal/identity"
	"github.com/feeddb/feeddb/internal/operation"
)

// maxCombinedChanges is the number of changes at which an op takes in no further template.
const maxCombinedChanges = 256

// Coalescer reduces the selected entries of a pack to about one op for each entity, with the same effect.
// A template's changes get the timestamp of its last entry, and its increments are multiplied by the
// number of its entries that are not duplicates. Call Reset, then ReadRows for all entries, then NextOp.
type Coalescer struct {
	rows      rowCursor
	templates templateCursor
	uses      []templateUse // By template number.
	// decoded is the op of decodedBody. Most templates have the body of the one before.
	decoded     operation.Op
	decodedBody []byte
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
	c.uses, c.decodedBody = append(c.uses[:0], make([]templateUse, source.templateCount)...), nil
}

// ReadRows reads up to maxCount entries, and inserts their identities into identities.
func (c *Coalescer) ReadRows(identities *identity.Table, maxCount int) (err error) {
	if c.IdentityEnd == 0 {
		identities.BeginScan()
	}
	for range maxCount {
		if !c.rows.next() {
			return c.rows.err
		}
		isNew := true
		if !c.rows.identity.IsZero() {
			if isNew, err = identities.InsertOld(c.rows.identity); err != nil {
				return err
			}
			c.IdentityEnd = max(c.IdentityEnd, c.rows.identity.UnixMilli()+1)
		}
		use := &c.uses[c.rows.template]
		use.timestamp, use.isSelected = max(use.timestamp, c.rows.timestamp), true
		if isNew {
			use.distinctCount++
		}
	}
	return nil
}

// NextOp builds the next op, which has no identity and aliases the pack. found is false after the last.
// Each change has its own timestamp, and the result is that of the lifecycle.
func (c *Coalescer) NextOp(op *operation.Op) (timestamp hlc.Timestamp, found bool, err error) {
	*op = operation.Op{Changes: op.Changes[:0]}
	for c.templates.next() {
		if use := &c.uses[len(c.uses)-1-c.templates.unreadCount]; use.isSelected {
			if err := c.addTemplate(op, use); err != nil {
				return 0, false, err
			}
			timestamp, found = use.timestamp, true
		}
		if found && (c.templates.unreadInEntity == 0 || op.Lifecycle != operation.LifecycleNone || len(op.Changes) >= maxCombinedChanges) {
			break
		}
	}
	op.Collection, op.ID, err = c.templates.collection, c.templates.id, c.templates.reader.Err()
	return timestamp, found && err == nil, err
}

func (c *Coalescer) addTemplate(op *operation.Op, use *templateUse) error {
	if c.decodedBody == nil || !bytes.Equal(c.decodedBody, c.templates.body) {
		if err := c.decoded.Decode(c.templates.body); err != nil {
			return err
		}
		c.decodedBody = c.templates.body
	}
	op.Lifecycle = c.decoded.Lifecycle
	for _, change := range c.decoded.Changes {
		switch {
		case change.Kind != operation.KindIncrement || use.distinctCount == 1:
		case use.distinctCount == 0:
			continue
		case isLargeIncrement(change):
			return fmt.Errorf("%w: %d entries of a pack share the increment %d", codec.ErrMalformed, use.distinctCount, change.Integer)
		default:
			change.Integer *= int64(use.distinctCount)
		}
		change.Timestamp = use.timestamp
		op.Changes = append(op.Changes, change)
	}
	return nil
}
