package pack

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/hlc"
	"github.com/feeddb/feeddb/internal/identity"
	"github.com/feeddb/feeddb/internal/operation"
)

const (
	// maxCombinedChanges is the number of changes at which an op takes in no further template.
	maxCombinedChanges = 256
	// An increment is added to one of the same field among the first maxSearchedChanges changes of its op.
	maxSearchedChanges = 8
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
	timestamp     hlc.Timestamp
	distinctCount uint32
	isSelected    bool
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

func (c *Coalescer) countUses(rows rowCursor, firstUse uint32, yield func()) error {
	for rows.next() {
		number := firstUse + rows.template
		if !rows.identity.IsZero() {
			c.identities.Add(rows.identity, number)
		}
		use := &c.uses[number]
		use.timestamp, use.distinctCount, use.isSelected = max(use.timestamp, rows.timestamp), use.distinctCount+1, true
		if rows.sequence%rowsPerYield == 0 {
			yield()
		}
	}
	return rows.err
}

// InsertIdentities inserts the entries' identities of one bucket into identities.
func (c *Coalescer) InsertIdentities(identities *identity.Table) (isDone bool, err error) {
	if !c.identities.IsEmpty() {
		c.IdentityEnd, err = c.identities.InsertBucket(identities, func(number uint32) { c.uses[number].distinctCount-- })
	}
	return c.identities.IsEmpty(), err
}

// NextOp builds the next op, which has no identity and aliases the packs. found is false after the last.
// Each change has its own timestamp, and the result is that of the lifecycle.
func (c *Coalescer) NextOp(op *operation.Op) (timestamp hlc.Timestamp, found bool, err error) {
	*op = operation.Op{Changes: op.Changes[:0]}
	for index, isSameEntity := 0, false; len(c.entities) > 0 && op.Lifecycle == operation.LifecycleNone && len(op.Changes) < maxCombinedChanges; {
		if !isSameEntity {
			index = c.findLowestEntity()
			source := &c.entities[index]
			if found && (source.collection != op.Collection || !bytes.Equal(source.id, op.ID)) {
				break
			}
			op.Collection, op.ID = source.collection, source.id
		}
		if source := &c.entities[index]; c.uses[source.use].isSelected {
			if err := c.addTemplate(op, source.body, &c.uses[source.use]); err != nil {
				return 0, false, err
			}
			timestamp, found = c.uses[source.use].timestamp, true
		}
		if isSameEntity, err = c.advanceSource(index); err != nil {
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
		if other.high < lowest.high || other.high == lowest.high && (other.low < lowest.low ||
			other.low == lowest.low && len(other.id) > maxPrefixedIDSize && bytes.Compare(other.id, lowest.id) < 0) {
			lowestIndex, lowest = index, other
		}
	}
	return lowestIndex
}

// advanceSource moves a source to its next template, or removes it after its last.
func (c *Coalescer) advanceSource(index int) (isSameEntity bool, err error) {
	source := &c.entities[index]
	isSameEntity = source.unreadInEntity > 0
	if source.use++; !source.next() {
		err = source.reader.Err()
		c.entities = append(c.entities[:index], c.entities[index+1:]...)
		return false, err
	}
	if !isSameEntity {
		source.high, source.low = source.computeSortPrefix()
	}
	return isSameEntity, nil
}

func (c *Coalescer) addTemplate(op *operation.Op, body []byte, use *templateUse) error {
	if c.decodedBody == nil || !bytes.Equal(c.decodedBody, body) {
		if err := c.decoded.Decode(body); err != nil {
			return err
		}
		c.decodedBody = body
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
		if change.Timestamp = use.timestamp; change.Kind != operation.KindIncrement || !tryAddIncrement(op.Changes, &change) {
			op.Changes = append(op.Changes, change)
		}
	}
	return nil
}

// tryAddIncrement adds increment to one of changes, unless the sum could overflow.
func tryAddIncrement(changes []operation.Change, increment *operation.Change) bool {
	for index := range min(len(changes), maxSearchedChanges) {
		if sum := &changes[index]; sum.Kind == operation.KindIncrement && sum.Field == increment.Field && !isLargeIncrement(*sum) && !isLargeIncrement(*increment) {
			sum.Integer += increment.Integer
			return true
		}
	}
	return false
}
