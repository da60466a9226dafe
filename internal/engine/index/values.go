package index

import (
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Blob is a value that successive calls of Put for one entity share, at a cost that does not depend on its size.
type Blob = entity.Blob

// StoreBlob copies a keyword, keywords, text or json value of id. It lasts until ReleaseBlob, even after Remove.
func (x *Index) StoreBlob(id []byte, value schema.Value) Blob {
	w := writerPool.Get().(*writer)
	defer writerPool.Put(w)
	return x.store.StoreBlob(id, value, &w.change.Terms)
}

// AppendBlobBody appends the value of a blob that has not been released, without its type.
func (x *Index) AppendBlobBody(buffer []byte, blob Blob) []byte {
	return x.store.AppendBlobBody(buffer, blob)
}

// ReleaseBlob frees a blob of id that is not among the entity's current values.
func (x *Index) ReleaseBlob(id []byte, blob Blob) { x.store.ReleaseBlob(id, blob) }

// Values is the result of ReadValues.
type Values = entity.Values

// ReadValues replaces values with the argument of a Put that would change nothing.
// It returns false if the index does not hold id.
func (x *Index) ReadValues(id []byte, values *Values) (exists bool) {
	if x.IsRetired() {
		return false
	}
	w := x.beginWrite(id)
	defer w.finish()
	if w.handle.Exists {
		w.change.Layout.Decode(values, w.previous.Words, x.store.Record(w.previous.Record))
		w.change.Layout.LoadExactStates(w.handle.Slot, values)
	}
	return w.handle.Exists
}

// AppendBody appends the body of a field of id that is not of fixed width, or nothing if that is absent.
func (x *Index) AppendBody(buffer, id []byte, field schema.FieldID) []byte {
	if x.IsRetired() {
		return buffer
	}
	w := x.beginWrite(id)
	defer w.finish()
	if !w.handle.Exists {
		return buffer
	}
	body, _ := x.store.Record(w.previous.Record).Body(&w.change.Layout.Fields[field])
	return append(buffer, body...)
}

// AreWellFormed reports whether values, which are from a file, could be a result of ReadValues.
func (x *Index) AreWellFormed(values []schema.Value) bool {
	return x.store.Layout().AreWellFormed(values)
}
