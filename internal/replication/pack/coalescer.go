package pack

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	// maxCombinedChanges is the number of changes at which an op takes in no further template.
	maxCombinedChanges = 256
	// An increment is added to one of the same field among the first maxSearchedChanges changes of its op.
	maxSearchedChanges = 8
	prefetchDistance   = 16
	rowsPerYield       = 4096
)

// Coalescer reduces the selected entries of packs of one stream to about one op for each entity, with the same
// effect. A template's changes get the timestamp of its last entry, and its increments are multiplied by the
// number of its entries that are not duplicates. Call ReadRows, then InsertIdentities until it is done, then NextOp.
type Coalescer struct {
	entities   []entitySource // Those that have templates left, in the order of the stream.
	uses       []templateUse  // Of the templates of each pack in turn.
	identities identity.Batch
	// decoded is the op of decodedBody. Most templates have the body of the one before.
	decoded     operation.Op
	decodedBody []byte
	// IdentityEnd exceeds the time, in Unix milliseconds, of every identity that has been inserted.
	IdentityEnd int64
}

type templateUse struct {
	timestamp               hlc.Timestamp // Of the last row.
	identityLow             uint64        // Of the last row.
	rowCount, distinctCount uint32
}

// entitySource is a pack's next template.
type entitySource struct {
	high, low uint64 // Its sort prefix.
	use       int
	templateCursor
}

// ReadRows starts on consecutive packs. It calls yield about every 100 µs.
func (c *Coalescer) ReadRows(sources []Pack, yield func()) error {
	c.resetFor(sources)
	for _, source := range sources {
		entities := entitySource{use: len(c.uses), templateCursor: source.newTemplateCursor()}
		if entities.next() {
			entities.high, entities.low = entities.computeSortPrefix()
			c.entities = append(c.entities, entities)
		}
		c.uses = append(c.uses, make([]templateUse, source.templateCount)...)
		if err := cmp.Or(entities.reader.Err(), c.countUses(source.newRowCursor(), uint32(entities.use), yield)); err != nil {
			return err
		}
	}
	return nil
}

// resetFor allocates ahead, because growing a large slice cannot be preempted.
func (c *Coalescer) resetFor(sources []Pack) {
	entryCount, templateCount := 0, 0
	for _, source := range sources {
		entryCount, templateCount = entryCount+source.Len(), templateCount+source.templateCount
	}
	if cap(c.uses) < templateCount {
		c.uses = make([]templateUse, 0, templateCount+templateCount/4)
	}
	c.entities, c.uses, c.decodedBody, c.IdentityEnd = nil, c.uses[:0], nil, 0
	c.identities.Reset(entryCount)
}

// countUses prefetches the use of each row's template, and updates it prefetchDistance rows later.
func (c *Coalescer) countUses(rows rowCursor, firstUse uint32, yield func()) error {
	var pending [prefetchDistance]pendingUse
	for rows.next() {
		number := firstUse + rows.template
		if !rows.identity.IsZero() {
			c.identities.Add(rows.identity, number)
		}
		oldest := &pending[rows.sequence%prefetchDistance]
		oldest.recordUse()
		oldest.use, oldest.timestamp, oldest.identityLow = &c.uses[number], rows.timestamp, rows.identity.Low
		prefetch.Line(oldest.use)
		if rows.sequence%rowsPerYield == 0 {
			yield()
		}
	}
	for index := range pending {
		pending[index].recordUse()
	}
	return rows.err
}

type pendingUse struct {
	use         *templateUse
	timestamp   hlc.Timestamp
	identityLow uint64
}

func (p *pendingUse) recordUse() {
	if use := p.use; use != nil {
		use.rowCount, use.distinctCount = use.rowCount+1, use.distinctCount+1
		if p.timestamp >= use.timestamp {
			use.timestamp, use.identityLow = p.timestamp, p.identityLow
		}
	}
}

// InsertIdentities inserts the entries' identities of one bucket into identities.
func (c *Coalescer) InsertIdentities(identities *identity.Table) (isDone bool, err error) {
	if !c.identities.IsEmpty() {
		c.IdentityEnd, err = c.identities.InsertBucket(identities, func(number uint32) { c.uses[number].distinctCount-- })
	}
	return c.identities.IsEmpty(), err
}

// NextOp builds the next op, which is deduplicated and aliases the packs. found is false after the last.
// Each change has its own timestamp, and the result is that of the lifecycle. An entry that is ordered by its
// identity is combined with no other: its op has the low half of that identity, and the result is its timestamp.
func (c *Coalescer) NextOp(op *operation.Op) (timestamp hlc.Timestamp, found bool, err error) {
	*op = operation.Op{Changes: op.Changes[:0]}
	for index, isSameEntity := 0, false; len(c.entities) > 0 && canExtend(op); {
		if !isSameEntity {
			index = c.findLowestEntity()
			source := &c.entities[index]
			if found && (source.collection != op.Collection || !bytes.Equal(source.id, op.ID)) {
				break
			}
			op.Collection, op.ID = source.collection, source.id
		}
		if use := &c.uses[c.entities[index].use]; use.rowCount > 0 {
			if err := c.decodeTemplate(c.entities[index].body); err != nil {
				return 0, false, err
			}
			// Another catalog version may mean another collection with the same id.
			hasOtherHeader := c.decoded.ClearedThrough != op.ClearedThrough || c.decoded.CatalogVersion != op.CatalogVersion
			if found && (c.isOrderedByIdentity(use) || hasOtherHeader) {
				break
			}
			if err := c.addTemplate(op, use); err != nil {
				return 0, false, err
			}
			timestamp, found = use.timestamp, true
		}
		isSameEntity, err = c.advanceSource(index)
		if err != nil {
			return 0, false, err
		}
	}
	return timestamp, found, nil
}

// findLowestEntity returns the index of the first source whose entity has the lowest key.
func (c *Coalescer) findLowestEntity() (lowestIndex int) {
	lowest := &c.entities[0]
	for index := 1; index < len(c.entities); index++ {
		other := &c.entities[index]
		if other.high < lowest.high || other.high == lowest.high && other.winsTie(lowest) {
			lowestIndex, lowest = index, other
		}
	}
	return lowestIndex
}

// advanceSource moves a source to its next template, or removes it after its last.
func (c *Coalescer) advanceSource(index int) (isSameEntity bool, err error) {
	source := &c.entities[index]
	isSameEntity = source.unreadInEntity > 0
	source.use++
	if !source.next() {
		err = source.reader.Err()
		c.entities = append(c.entities[:index], c.entities[index+1:]...)
		return false, err
	}
	if !isSameEntity {
		source.high, source.low = source.computeSortPrefix()
	}
	return isSameEntity, nil
}

func canExtend(op *operation.Op) bool {
	isUnordered := op.Lifecycle == operation.LifecycleNone && op.WindowMillis == 0
	return isUnordered && !op.IsDuplicate && len(op.Changes) < maxCombinedChanges
}

func (c *Coalescer) decodeTemplate(body []byte) error {
	if c.decodedBody != nil && bytes.Equal(c.decodedBody, body) {
		return nil
	}
	c.decodedBody = body
	return c.decoded.Decode(body)
}

// isOrderedByIdentity reports whether the decoded template has a provisional stamp, or may replace a copy that has one.
func (c *Coalescer) isOrderedByIdentity(use *templateUse) bool {
	return c.decoded.WindowMillis != 0 || use.distinctCount < use.rowCount && !c.decoded.Commutes()
}

// addTemplate adds the changes of the decoded template to op.
func (c *Coalescer) addTemplate(op *operation.Op, use *templateUse) error {
	op.CatalogVersion, op.Lifecycle, op.ClearedThrough = c.decoded.CatalogVersion, c.decoded.Lifecycle, c.decoded.ClearedThrough
	timestamp := cmp.Or(op.ClearedThrough, use.timestamp)
	if c.isOrderedByIdentity(use) {
		op.Identity.Low, op.WindowMillis, op.IsDuplicate, timestamp = use.identityLow, c.decoded.WindowMillis, use.distinctCount < use.rowCount, 0
	}
	for index := range c.decoded.Changes {
		change := &c.decoded.Changes[index]
		integer := change.Integer
		if change.Kind.IsIncrement() {
			if use.distinctCount > 1 && preventsSharing(*change) {
				return fmt.Errorf("%w: %d entries of a pack share the increment %d", codec.ErrMalformed, use.distinctCount, integer)
			}
			integer *= int64(use.distinctCount)
			if use.distinctCount == 0 || change.Kind == operation.KindIncrement && tryAddIncrement(op.Changes, change.Field, integer) {
				continue
			}
		}
		op.Changes = slices.Grow(op.Changes, 1)[:len(op.Changes)+1]
		added := &op.Changes[len(op.Changes)-1] // Copying the whole struct would stall on the recent stores to its fields.
		added.Kind, added.Field, added.Integer, added.Bytes, added.Timestamp = change.Kind, change.Field, integer, change.Bytes, timestamp
	}
	return nil
}

// tryAddIncrement adds amount to an increment of field among changes, unless the sum could overflow.
func tryAddIncrement(changes []operation.Change, field schema.FieldID, amount int64) bool {
	for index := range min(len(changes), maxSearchedChanges) {
		sum := &changes[index]
		isSameCounter := sum.Kind == operation.KindIncrement && sum.Field == field
		if isSameCounter && !isLargeAmount(sum.Integer) && !isLargeAmount(amount) {
			sum.Integer += amount
			return true
		}
	}
	return false
}

// winsTie reports whether the key of e precedes that of other, which has the same high.
func (e *entitySource) winsTie(other *entitySource) bool {
	if e.low != other.low {
		return e.low < other.low
	}
	return len(e.id) > maxPrefixedIDSize && bytes.Compare(e.id, other.id) < 0
}
