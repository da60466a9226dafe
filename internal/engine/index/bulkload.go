package index

import (
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/schema"
	"golang.org/x/sys/cpu"
)

// reportedBatchLength is the number of entities that Finish reports to the watchers while writers wait.
const reportedBatchLength = 256

// BulkLoad adds many entities to an index that is in use. A Put would index each of them two or three times on its
// way through flushes and compactions. Finish indexes them once, on all processors, and until then searches may miss them.
//
// Such an entity has no entry meanwhile, like one that the first build of a ranking has not reached. That requires a slot
// to which no outdated entry refers, and a ranking whose first build has ended. In other cases it gets an ordinary Put.
type BulkLoad struct {
	Index    *Index
	profiles []*indexedProfile
	// lists holds the slots without entries. There are several so that writers seldom share a mutex.
	lists [16]struct {
		mutex sync.Mutex
		slots []entity.Slot
		_     cpu.CacheLinePad
	}
}

// BeginBulkLoad returns a BulkLoad, which is safe for concurrent use until Finish.
func (x *Index) BeginBulkLoad() *BulkLoad {
	return &BulkLoad{Index: x, profiles: slices.DeleteFunc(slices.Clone(*x.profiles.Load()), func(profile *indexedProfile) bool { return !profile.IsReady() })}
}

// Put is Index.Put.
func (b *BulkLoad) Put(id []byte, values []schema.Value) { b.Index.put(b, id, values, nil) }

// addSlot returns the profiles in which Finish will rank the entity.
func (b *BulkLoad) addSlot(slot entity.Slot) []*indexedProfile {
	list := &b.lists[int(slot/64)%len(b.lists)]
	list.mutex.Lock()
	defer list.mutex.Unlock()
	list.slots = append(list.slots, slot)
	return b.profiles
}

// Finish returns once searches find every entity, and every Watcher has it. It may overlap or follow the index's Close.
func (b *BulkLoad) Finish() {
	var slots []entity.Slot
	for index := range b.lists {
		slots, b.lists[index].slots = append(slots, b.lists[index].slots...), nil
	}
	for index := 0; index < len(b.profiles) && len(slots) > 0; index++ {
		b.profiles[index].BuildSlots(slots)
	}
	b.reportSlots(slots)
}

// reportSlots keeps the promise of Watch: a search may have missed these entities although it started after their Put.
func (b *BulkLoad) reportSlots(slots []entity.Slot) {
	for batch := range slices.Chunk(slots, reportedBatchLength) {
		_ = b.Index.ReadEntities(func(store *entity.Store) { // A closed index has no search.
			b.Index.watchers.recordSlots(store.Layout(), batch)
		})
	}
}
