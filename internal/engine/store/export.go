package store

import (
	"bytes"
	"cmp"
	"errors"
	"regexp"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/index/jsonformat"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"golang.org/x/text/unicode/norm"
)

const (
	// A page visits one key for each exportKeyBytes of its size, so a run of hidden entities also ends it.
	exportKeyBytes = 128
	// A page ends within a set only at setPageFactor times its size, because each page reads the whole set again.
	setPageFactor = 8
	// exportSliceBytes is the output of about 150 µs.
	exportSliceBytes = 32 << 10
)

var (
	errShardReplaced = errors.New("the shard was replaced, or the collection deleted, during the read")
	// idNamePattern matches the field names that an importer, which ignores case and punctuation, takes for "id".
	idNamePattern = regexp.MustCompile(`(?i)^[^\pL\pN]*[iİ][^\pL\pN]*d[^\pL\pN]*$`)
)

// AppendExportPage appends about pageBytes of JSON Lines with the visible entities of one shard that follow start, and
// returns the position of the next page. Each entity is read at one instant, unless its sets span pages.
func (r *entityReader) AppendExportPage(buffer []byte, collectionID schema.CollectionID, start query.ExportPosition, pageBytes int) (lines []byte, next query.ExportPosition, err error) {
	state, err := r.beginShardCall(start.Shard)
	if err != nil {
		return buffer, start, err
	}
	defer r.endCall()
	target, err := r.collectionSet.findCollection(collectionID)
	if err == nil && start.IsInSet {
		err = target.checkField(start.Field)
	}
	if err != nil {
		return buffer, start, err
	}
	page := &exportPage{
		shard: state, collection: target, setFields: target.listSetFields(), linePrefix: `{"id":`, now: r.options.Now().UnixMilli(),
		text: buffer, fullLength: len(buffer) + pageBytes, maxLength: len(buffer) + setPageFactor*pageBytes, position: start,
	}
	page.position.ID = bytes.Clone(start.ID)
	if slices.ContainsFunc(target.Fields, func(field schema.Field) bool { return idNamePattern.MatchString(norm.NFKC.String(field.Name)) }) {
		page.linePrefix = `{"` + api.ExportIDKey + `":`
	}
	if err := page.appendEntities(1 + pageBytes/exportKeyBytes); err != nil {
		return buffer, start, err
	}
	return page.text, page.position, nil
}

// exportPage is one call of AppendExportPage.
type exportPage struct {
	collection
	shard      *shardState
	generation uint64 // The shard's, at the start.
	setFields  []schema.FieldID
	linePrefix string
	now        int64

	text                  []byte
	fullLength, maxLength int // Of text: the page ends after the entity, or after the element, that reaches them.
	position              query.ExportPosition
	values                index.Values
	unpacedBytes          int
	slice                 concurrency.Slice
}

func (p *exportPage) appendEntities(maxKeyCount int) error {
	lastKey := crdt.AppendKey(nil, p.ID, p.position.ID)
	p.shard.mutex.Lock()
	p.generation = p.shard.generation
	if p.position.IsInSet {
		p.shard.mutex.Unlock()
		return p.continueLine(lastKey)
	}
	keys, err := p.shard.openKeyScan(lastKey)
	p.shard.mutex.Unlock()
	if err != nil {
		return err
	}
	isComplete, err := keys.visitKeys(maxKeyCount, p.appendEntity)
	if isComplete {
		p.position = query.ExportPosition{Shard: p.shard.id + 1}
	}
	return err
}

// continueLine follows a page that ended within a set. It adds no element to an entity that is no longer visible.
func (p *exportPage) continueLine(key []byte) error {
	sets, isVisible, err := p.readEntity(key, p.position.ID, p.position.Field)
	if err != nil {
		return err
	}
	if isVisible {
		return p.finishLine(sets)
	}
	p.text, p.position = append(p.text, "]}\n"...), query.ExportPosition{Shard: p.position.Shard, ID: p.position.ID}
	return nil
}

// appendEntity returns errStopScan once the page is full.
func (p *exportPage) appendEntity(key []byte) error {
	_, id := crdt.ReadKey(codec.NewReader(key))
	p.position.ID = append(p.position.ID[:0], id...)
	sets, isVisible, err := p.readEntity(key, id, 0)
	if err != nil || !isVisible {
		p.paceWork(exportKeyBytes)
		return err
	}
	start, hasRegister := len(p.text), false
	p.text = jsonformat.AppendString(append(p.text, p.linePrefix...), id)
	for fieldID, value := range p.values.ByField[:len(p.Fields)] { // The index may have a newer schema.
		if field := &p.Fields[fieldID]; !value.IsAbsent() {
			p.text = field.AppendExportedJSON(appendMemberName(p.text, field.Name), value, p.now)
			hasRegister = hasRegister || field.Type != schema.TypeCounter
		}
	}
	p.paceWork(exportKeyBytes + len(p.text) - start)
	sets.needsVisibleKey = !hasRegister
	if err := p.finishLine(sets); err != nil || len(p.text) < p.fullLength {
		return err
	}
	return errStopScan
}

func appendMemberName(text []byte, name string) []byte {
	return append(append(append(text, `,"`...), name...), `":`...)
}

// exportedSets holds one open scan for each of fields, all as of one instant.
type exportedSets struct {
	fields          []schema.FieldID
	scans           []*setScan
	needsVisibleKey bool // Unless a set has an element.
}

// readEntity sets p.values, and opens the scans of the sets from firstField on as of the same instant.
func (p *exportPage) readEntity(key, id []byte, firstField schema.FieldID) (sets exportedSets, isVisible bool, err error) {
	p.shard.mutex.lockToRead(key)
	defer p.shard.mutex.Unlock()
	if p.shard.generation != p.generation || p.index.IsRetired() {
		return sets, false, errShardReplaced
	}
	if p.shard.findOutline(key) == nil {
		isVisible = p.index.ReadValues(id, &p.values)
	} else {
		p.shard.runUnlocked(&entityReference{key: key}, func() { isVisible = p.index.ReadValues(id, &p.values) })
	}
	if !isVisible || p.Retention.HidesValues(p.values.ByField, p.Retention.ComputeCutoff(time.UnixMilli(p.now))) {
		return sets, false, nil
	}
	sets, err = p.openSetScans(key, firstField)
	return sets, true, err
}

// openSetScans covers the sets from firstField on. The caller holds the shard's mutex.
func (p *exportPage) openSetScans(key []byte, firstField schema.FieldID) (sets exportedSets, err error) {
	firstIndex, _ := slices.BinarySearch(p.setFields, firstField)
	sets.fields = p.setFields[firstIndex:]
	for fields := range slices.Chunk(sets.fields, 1) {
		scan, err := p.shard.openEntitySetScan(key, fields)
		if err != nil {
			return exportedSets{}, errors.Join(err, closeSetScans(sets.scans))
		}
		sets.scans = append(sets.scans, scan)
	}
	return sets, nil
}

func closeSetScans(scans []*setScan) (err error) {
	for _, scan := range scans {
		err = errors.Join(err, scan.iterator.Close())
	}
	return err
}

// finishLine appends the sets, closes their scans, and ends the line unless the page ends within a set.
func (p *exportPage) finishLine(sets exportedSets) error {
	for scanIndex, field := range sets.fields {
		if p.Fields[field].Type == schema.TypeWeights {
			hasKeys, err := p.appendWeights(&p.Fields[field], sets.scans[scanIndex])
			if err != nil {
				return errors.Join(err, closeSetScans(sets.scans[scanIndex+1:]))
			}
			sets.needsVisibleKey = sets.needsVisibleKey && !hasKeys
			continue
		}
		var lastElement *crdt.Element
		if p.position.IsInSet {
			lastElement = &crdt.Element{Fingerprint: shard.Fingerprint(p.position.Element), Value: p.position.Element}
			p.position.IsInSet, p.position.Field, p.position.Element = false, 0, nil
		} else {
			p.text = append(appendMemberName(p.text, p.Fields[field].Name), '[')
		}
		err := sets.scans[scanIndex].visitSets(func(_ []byte, set crdt.Set) error { return p.appendElements(field, set, lastElement) })
		if err != nil || p.position.IsInSet {
			return errors.Join(err, closeSetScans(sets.scans[scanIndex+1:]))
		}
		sets.needsVisibleKey = sets.needsVisibleKey && p.text[len(p.text)-1] == '['
		p.text = append(p.text, ']')
		p.paceWork(8 * exportKeyBytes)
	}
	if sets.needsVisibleKey {
		p.text = append(appendMemberName(p.text, api.ExportVisibleKey), "true"...)
	}
	p.text, p.position.IsInSet = append(p.text, "}\n"...), false
	return nil
}

// appendElements appends the present elements in their stored order, after lastElement unless that is nil.
func (p *exportPage) appendElements(field schema.FieldID, set crdt.Set, lastElement *crdt.Element) error {
	var validity crdt.Interval
	cursor, needsComma := set.NewCursor(), lastElement != nil
	for cursor.Next() {
		p.paceWork(2 + len(cursor.Value)/16) // Skipping an element costs much less than writing it.
		if !cursor.IsPresent(p.Fields[field].TTL, p.now, &validity) ||
			lastElement != nil && cmp.Or(cmp.Compare(cursor.Fingerprint, lastElement.Fingerprint), bytes.Compare(cursor.Value, lastElement.Value)) <= 0 {
			continue
		}
		p.paceWork(len(cursor.Value))
		if needsComma {
			p.text = append(p.text, ',')
		}
		p.text, needsComma = jsonformat.AppendString(growForElement(p.text, cursor.Value), cursor.Value), true
		if len(p.text) >= p.maxLength {
			p.position.IsInSet, p.position.Field, p.position.Element = true, field, bytes.Clone(cursor.Value)
			break
		}
	}
	return cursor.Err()
}

func (p *exportPage) paceWork(sizeBytes int) {
	p.unpacedBytes += sizeBytes
	if p.unpacedBytes >= exportSliceBytes {
		p.unpacedBytes = 0
		scanThrottle.EndSlice(&p.slice)
	}
}
