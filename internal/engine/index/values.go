package index

import "github.com/feeddb/feeddb/internal/engine/index/entity"

// Values is the result of ReadValues.
type Values = entity.Values

// ReadValues replaces values with the argument of a Put that would change nothing.
// It returns false if the index does not hold id.
func (x *Index) ReadValues(id []byte, values *Values) (exists bool) {
	w := x.beginWrite(id)
	defer w.finish()
	if w.handle.Exists {
		w.change.Layout.Decode(values, w.previous.Words, x.store.Record(w.previous.Record))
	}
	return w.handle.Exists
}
