package store

import (
	"bytes"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/index/jsonformat"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// appendWeights appends the map of a weights field as of the Unix millisecond now. If isDated is set, it is an
// api.Weights, which keeps its decay when it is written back. It leaves the text incomplete once yieldErr is set.
func (o *jsonObject) appendWeights(set crdt.Set, halfLife time.Duration, now int64, isDated bool) error {
	reader := crdt.AcquireWeightsReader()
	defer reader.Release()
	entries, err := reader.ReadMap(set, halfLife)
	if !isDated {
		o.appendWeightEntries(entries, decay.NewFactor(now, halfLife))
		return err
	}
	var largest decay.Amount
	for _, entry := range entries {
		largest = max(largest, entry.Value, -entry.Value)
	}
	_, unixMillis := largest.ToTimedValue(now, halfLife)
	o.text = append(o.text, `{"value":`...)
	o.appendWeightEntries(entries, decay.NewFactor(unixMillis, halfLife))
	o.text = append(schema.TimestampValue(time.UnixMilli(unixMillis)).AppendJSON(append(o.text, `,"at":`...)), '}')
	return err
}

// appendWeightEntries sorts by key, and omits the values that are too small for a float64.
func (o *jsonObject) appendWeightEntries(entries []crdt.WeightsEntry, factor decay.Factor) {
	const maxNumberBytes = 32
	slices.SortFunc(entries, func(a, b crdt.WeightsEntry) int {
		if !o.advanceStep() {
			return 0 // That ends the sort in linear time.
		}
		return bytes.Compare(a.Key, b.Key)
	})
	o.text = append(o.text, '{')
	for _, entry := range entries {
		if value := factor.ToValue(entry.Value); value != 0 && o.advanceStep() {
			o.text = jsonformat.AppendString(growForElement(o.text, entry.Key), entry.Key)
			o.text = append(schema.AppendJSONNumber(append(codec.Grow(o.text, maxNumberBytes), ':'), value), ',')
		}
	}
	o.text = append(bytes.TrimSuffix(o.text, []byte{','}), '}')
}

// appendWeights appends one member of the current line, and closes scan. A page never ends within it.
func (p *exportPage) appendWeights(field *schema.Field, scan *setScan) (hasKeys bool, err error) {
	start := len(p.text)
	object := jsonObject{text: appendMemberName(p.text, field.Name), yield: func() error {
		scanThrottle.EndSlice(&p.slice)
		return nil
	}}
	valueStart := len(object.text)
	err = scan.visitSets(func(_ []byte, set crdt.Set) error { return object.appendWeights(set, field.HalfLife, p.now, true) })
	if len(object.text) == valueStart && err == nil {
		err = object.appendWeights(nil, field.HalfLife, p.now, true)
	}
	p.text = object.text
	p.paceWork(8*exportKeyBytes + len(p.text) - start)
	return !bytes.HasPrefix(p.text[valueStart:], []byte(`{"value":{}`)), err
}
