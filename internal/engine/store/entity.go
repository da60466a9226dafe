package store

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// An entity's state is spread over the indexes, the write buffer and Pebble. entityReader combines those for the reads
// of entities, counters, viewers' lists, exports and digests.
type entityReader struct {
	*storeState
	collectionSet  *collectionSet
	catalogUpdater *catalogUpdater
}

// AppendEntity appends the fields of an entity as a JSON object, and then query.DeletedMember if it is deleted. Sets are sorted arrays.
// Counters, sets and weights are always present; a register is absent until it is set and after a null.
// While it reads long sets it calls yield, if that is not nil, and returns the first error of that.
func (r *entityReader) AppendEntity(buffer []byte, read *query.EntityRead, yield func() error) (fieldsJSON []byte, found bool, err error) {
	if err := r.beginCall(); err != nil {
		return buffer, false, err
	}
	defer r.endCall()
	state, target, err := r.collectionSet.resolveEntity(read.Collection, read.ID)
	if err != nil {
		return buffer, false, err
	}
	setFields := slices.DeleteFunc(target.listSetFields(), func(id schema.FieldID) bool { return !read.HasField(id) })
	if len(setFields) > 0 {
		endRead, err := r.setSizes.beginRead(crdt.ComputeSeededHash(target.key))
		if err != nil {
			return buffer, false, err
		}
		defer endRead()
	}
	object := jsonObject{text: append(buffer, '{'), yield: yield}
	scan, found, err := state.appendScalarFields(&object, &target, read, setFields)
	if err == nil && scan != nil {
		err = appendSetFields(&object, &target, scan, r.options.Now().UnixMilli())
	}
	if object.yieldErr != nil {
		return buffer, false, object.yieldErr
	}
	if err != nil || !found {
		return buffer, false, r.recordFailure(err)
	}
	return append(append(object.text, '}'), object.suffix...), true, nil
}

type jsonObject struct {
	text       []byte
	hasMembers bool
	suffix     string // Follows the object.

	yield     func() error
	yieldErr  error
	stepCount int
}

// advanceStep counts the work on one set element, and reports whether the read goes on.
func (o *jsonObject) advanceStep() bool {
	const stepsPerYield = 8 << 10
	o.stepCount++
	if o.stepCount%stepsPerYield == 0 && o.yield != nil && o.yieldErr == nil {
		o.yieldErr = o.yield()
	}
	return o.yieldErr == nil
}

func (o *jsonObject) appendName(name string) {
	if o.hasMembers {
		o.text = append(o.text, ',')
	}
	o.text, o.hasMembers = append(append(append(o.text, '"'), name...), '"', ':'), true
}

// appendScalarFields appends the registers and counters, and opens a scan of setFields, if there
// are any, as of the same instant.
func (s *shardState) appendScalarFields(object *jsonObject, target *entityReference, read *query.EntityRead, setFields []schema.FieldID) (scan *setScan, found bool, err error) {
	s.mutex.lockToRead(target.key)
	defer s.mutex.Unlock()
	cutoff := read.Cutoff
	if !read.HasCutoff {
		cutoff = target.Retention.ComputeCutoff(s.store.options.Now())
	}
	holder := target.findHolder(cutoff, read.IncludesDeleted)
	if holder == nil {
		return nil, false, nil
	}
	if holder != target.index {
		object.suffix = query.DeletedMember
	}
	if current := s.findOutline(target.key); current == nil {
		found = s.appendIndexedValues(object, target, read, holder, &s.scratch.values)
	} else if err = s.scratch.outlined.Decode(current.encoded); err == nil {
		sizeBytes := estimateRenderedBytes(&s.scratch.outlined, read)
		if read.ReserveBytes != nil {
			object.yieldErr = read.ReserveBytes(sizeBytes)
		}
		if object.yieldErr != nil {
			return nil, false, nil
		}
		s.runUnlocked(target, func() {
			object.text = codec.Grow(object.text, sizeBytes)
			found = s.appendIndexedValues(object, target, read, holder, new(index.Values))
		})
	}
	if found && len(setFields) > 0 {
		scan, err = s.openEntitySetScan(target.key, setFields)
	}
	return scan, found, err
}

// estimateRenderedBytes returns about the size of the JSON of the long values that read selects.
func estimateRenderedBytes(outlined *crdt.Entity, read *query.EntityRead) (sizeBytes int) {
	for position := range outlined.Fields {
		if field := &outlined.Fields[position]; isStub(field.Value) && read.HasField(field.ID) {
			sizeBytes += stub(field.Value).getValueSize()
		}
	}
	return sizeBytes * 9 / 8
}

func (s *shardState) appendIndexedValues(object *jsonObject, target *entityReference, read *query.EntityRead, holder *index.Index, values *index.Values) (found bool) {
	if !holder.ReadValues(target.id, values) {
		return false
	}
	now := s.store.options.Now().UnixMilli()
	for field, value := range values.ByField[:len(target.Fields)] { // The index may have a newer schema.
		if !value.IsAbsent() && read.HasField(schema.FieldID(field)) {
			object.appendName(target.Fields[field].Name)
			object.text = target.Fields[field].AppendValueJSON(codec.Grow(object.text, len(value)+len(`"",`)), value, now)
		}
	}
	return true
}

func appendSetFields(object *jsonObject, target *entityReference, scan *setScan, now int64) error {
	var isVisited [schema.MaxFields]bool
	err := scan.visitSets(func(suffix []byte, set crdt.Set) error {
		id := suffix[len(suffix)-1]
		isVisited[id] = true
		object.appendName(target.Fields[id].Name)
		return object.appendSetRecord(set, &target.Fields[id], now)
	})
	for _, id := range scan.fields {
		if !isVisited[id] {
			object.appendName(target.Fields[id].Name)
			err = cmp.Or(err, object.appendSetRecord(nil, &target.Fields[id], now))
		}
	}
	return err
}

func (o *jsonObject) appendSetRecord(set crdt.Set, field *schema.Field, now int64) error {
	if field.Type == schema.TypeWeights {
		return o.appendWeights(set, field.HalfLife, now, false)
	}
	return o.appendSet(set, field.TTL, now)
}

// growForElement reserves capacity for value as a JSON string, so that append does not copy a large text in one step.
func growForElement(text, value []byte) []byte {
	return codec.Grow(text, len(value)*len(`\u0000`)+len(`"",`))
}

// appendSet leaves the text incomplete once yieldErr is set.
func (o *jsonObject) appendSet(set crdt.Set, ttl time.Duration, now int64) error {
	var validity crdt.Interval
	count, sizeBytes := 0, 0
	for cursor := set.NewCursor(); cursor.Next() && o.advanceStep(); {
		count, sizeBytes = count+1, sizeBytes+len(cursor.Value)+len(`"",`)
	}
	// A garbage collection would have to scan a list of slices. A span has the offset in its high half, and the length in its low half.
	getValue := func(span uint64) []byte { return set[span>>32:][:uint32(span)] }
	values, cursor := codec.AllocateUncleared[uint64](count), set.NewCursor()
	for cursor.Next() && o.advanceStep() {
		if cursor.IsPresent(ttl, now, &validity) {
			values = append(values, uint64(len(set)-cursor.CountUnreadBytes()-len(cursor.Value))<<32|uint64(len(cursor.Value)))
		}
	}
	slices.SortFunc(values, func(a, b uint64) int {
		if !o.advanceStep() {
			return 0 // That ends the sort in linear time.
		}
		return bytes.Compare(getValue(a), getValue(b))
	})
	o.text = append(codec.Grow(o.text, sizeBytes+sizeBytes/16), '[') // The excess is for the members that follow.
	for position := 0; position < len(values) && o.advanceStep(); position++ {
		if position > 0 {
			o.text = append(o.text, ',')
		}
		value := getValue(values[position])
		o.text = schema.AppendJSONString(growForElement(o.text, value), value)
	}
	o.text = append(o.text, ']')
	return cursor.Err()
}
