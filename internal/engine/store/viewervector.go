package store

import (
	"cmp"
	"sync"

	"github.com/feeddb/feeddb/internal/engine/store/listcache"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// ReadLists appends, for each of fields, the query keys of the elements of that set of an entity, or the weights.List of that weights field.
// The last of fields may be a vector, whose list is a vector.Vector with the padding of query.PadList, or empty.
// It reuses the memory of the lists beyond len(lists). A deleted entity keeps its lists, and one that is unknown,
// expired or purged gives query.ErrViewerNotFound. It calls beforeLoad if the lists are not cached.
func (r *entityReader) ReadLists(collectionID schema.CollectionID, id []byte, fields []schema.FieldID, lists []query.KeyList, beforeLoad func()) ([]query.KeyList, error) {
	if err := r.beginCall(); err != nil {
		return lists, err
	}
	defer r.endCall()
	if !endsWithVector(r.collectionSet.Catalog().Collection(collectionID), fields) {
		return r.readSetLists(collectionID, id, fields, nil, lists, beforeLoad)
	}
	state, target, err := r.collectionSet.resolveEntity(collectionID, id)
	start, last := len(lists), len(fields)-1
	if err == nil {
		err = target.checkField(fields[last])
	}
	if err != nil {
		return lists, err
	}
	read := vectorReadPool.Get().(*vectorRead)
	defer read.release()
	read.shard, read.target, read.field = state, target, fields[last]
	if last > 0 {
		lists, err = r.readSetLists(collectionID, id, fields[:last], read, lists, beforeLoad)
	} else {
		read.copyBeside(func() {})
	}
	if err != nil || !read.isFound {
		return lists[:start], cmp.Or(err, r.Err(), query.ErrViewerNotFound)
	}
	read.body = query.PadList(read.body)
	return listcache.AppendCopy(lists, read.body), nil
}

func endsWithVector(collection *schema.Collection, fields []schema.FieldID) bool {
	if collection == nil || len(fields) == 0 {
		return false
	}
	last := int(fields[len(fields)-1])
	return last < len(collection.Fields) && collection.Fields[last].Type == schema.TypeVector
}

var vectorReadPool = sync.Pool{New: func() any { return new(vectorRead) }}

// vectorRead reads a viewer's vector from the index, which holds every register. One op may change the vector and the sets,
// so both are read while the shard's mutex is held once. A nil vectorRead stands for a query without a vector.
type vectorRead struct {
	shard   *shardState
	target  entityReference
	field   schema.FieldID
	body    []byte
	isFound bool
}

func (v *vectorRead) release() {
	*v = vectorRead{body: v.body}
	vectorReadPool.Put(v)
}

// copyBeside calls readSets, and copies the vector as of the same instant.
func (v *vectorRead) copyBeside(readSets func()) {
	if v != nil {
		v.shard.mutex.lockToRead(v.target.key)
		defer v.shard.mutex.Unlock()
		v.copyLocked()
	}
	readSets()
}

// copyLocked requires the shard's mutex.
func (v *vectorRead) copyLocked() {
	if v == nil {
		return
	}
	holder := v.target.findHolder(v.target.Retention.ComputeCutoff(v.shard.store.options.Now()), true)
	if v.isFound = holder != nil; v.isFound {
		v.body = holder.AppendBody(v.body[:0], v.target.id, v.field)
	}
}
