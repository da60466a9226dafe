package store

import (
	"cmp"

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
		return r.readSetLists(collectionID, id, fields, lists, beforeLoad)
	}
	start, last := len(lists), len(fields)-1
	var err error
	if last > 0 {
		lists, err = r.readSetLists(collectionID, id, fields[:last], lists, beforeLoad)
	}
	if err == nil {
		lists, err = r.appendVectorList(lists, collectionID, id, fields[last])
	}
	if err != nil {
		return lists[:start], err
	}
	return lists, nil
}

func endsWithVector(collection *schema.Collection, fields []schema.FieldID) bool {
	if collection == nil || len(fields) == 0 {
		return false
	}
	last := int(fields[len(fields)-1])
	return last < len(collection.Fields) && collection.Fields[last].Type == schema.TypeVector
}

// appendVectorList reads the index, which holds every register, so it needs neither the disk nor the list cache.
func (r *entityReader) appendVectorList(lists []query.KeyList, collectionID schema.CollectionID, id []byte, field schema.FieldID) ([]query.KeyList, error) {
	state, target, err := r.collectionSet.resolveEntity(collectionID, id)
	if err == nil {
		err = target.checkField(field)
	}
	if err != nil {
		return lists, err
	}
	state.mutex.lockToRead(target.key)
	defer state.mutex.Unlock()
	holder := target.findHolder(target.Retention.ComputeCutoff(r.options.Now()), true)
	if holder == nil {
		return lists, cmp.Or(r.Err(), query.ErrViewerNotFound)
	}
	lists = listcache.AppendCopy(lists, nil)
	added := &lists[len(lists)-1]
	*added = query.PadList(holder.AppendBody(*added, id, field))
	return lists, nil
}
