package store

import (
	"bytes"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// AppendEntity appends the fields of a visible entity as a JSON object. Sets are sorted arrays.
// Counters and sets are always present; a register is absent until it is set and after a null.
func (s *Store) AppendEntity(buffer []byte, collectionID schema.CollectionID, id []byte) (fieldsJSON []byte, found bool, err error) {
	if err := s.beginCall(); err != nil {
		return buffer, false, err
	}
	defer s.endCall()
	state, target, err := s.resolveEntity(collectionID, id)
	if err != nil {
		return buffer, false, err
	}
	var setFields []schema.FieldID
	for field := range target.Fields {
		if target.Fields[field].Type == schema.TypeSet {
			setFields = append(setFields, schema.FieldID(field))
		}
	}
	object := jsonObject{text: append(buffer, '{')}
	scan, found, err := state.appendScalarFields(&object, &target, setFields)
	if err == nil && scan != nil {
		err = appendSetFields(&object, &target, scan, s.options.Now().UnixMilli())
	}
	if err != nil || !found {
		return buffer, false, s.recordFailure(err)
	}
	return append(object.text, '}'), true, nil
}

type jsonObject struct {
	text       []byte
	hasMembers bool
}

func (o *jsonObject) appendName(name string) {
	if o.hasMembers {
		o.text = append(o.text, ',')
	}
	o.text, o.hasMembers = append(append(append(o.text, '"'), name...), '"', ':'), true
}

// appendScalarFields appends the registers and counters, and opens a scan of setFields, if there
// are any, as of the same instant.
func (s *shardState) appendScalarFields(object *jsonObject, target *entityReference, setFields []schema.FieldID) (scan *setScan, found bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !target.index.ReadValues(target.id, &s.scratch.values) {
		return nil, false, nil
	}
	for field, value := range s.scratch.values.ByField[:len(target.Fields)] { // The index may have a newer schema.
		if !value.IsAbsent() {
			object.appendName(target.Fields[field].Name)
			object.text = value.AppendJSON(object.text)
		}
	}
	if len(setFields) > 0 {
		scan, err = s.openEntitySetScan(target.key, setFields)
	}
	return scan, true, err
}

func appendSetFields(object *jsonObject, target *entityReference, scan *setScan, now int64) error {
	var isVisited [schema.MaxFields]bool
	err := scan.visitSets(func(suffix []byte, set crdt.Set) (err error) {
		id := suffix[len(suffix)-1]
		isVisited[id] = true
		object.appendName(target.Fields[id].Name)
		object.text, err = appendSetJSON(object.text, set, target.Fields[id].TTL, now)
		return err
	})
	for _, id := range scan.fields {
		if !isVisited[id] {
			object.appendName(target.Fields[id].Name)
			object.text = append(object.text, "[]"...)
		}
	}
	return err
}

func appendSetJSON(buffer []byte, set crdt.Set, ttl time.Duration, now int64) ([]byte, error) {
	var values [][]byte
	var validity crdt.Interval
	cursor := set.NewCursor()
	for cursor.Next() {
		if cursor.IsPresent(ttl, now, &validity) {
			values = append(values, cursor.Value)
		}
	}
	slices.SortFunc(values, bytes.Compare)
	buffer = append(buffer, '[')
	for position, value := range values {
		if position > 0 {
			buffer = append(buffer, ',')
		}
		buffer = schema.AppendJSONString(buffer, value)
	}
	return append(buffer, ']'), cursor.Err()
}
