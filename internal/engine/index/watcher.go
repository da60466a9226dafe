package index

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
)

// MaxWatchedChanges bounds the memory of a Watcher.
const MaxWatchedChanges = 1 << 19

// Change says that an entity was written. It does not hold the new values.
type Change struct {
	entity.Location
	// IsReplacement is set if more than counters changed. Such a write is reported before and after it takes effect,
	// so that a reader never mistakes a reused entity.Reference for the one that it saw earlier.
	IsReplacement bool
}

// Removal says that an entity left its slot.
type Removal struct {
	entity.Location
	ID string
}

// Changes holds the writes of one interval.
type Changes struct {
	Written []Change
	Removed []Removal
	// HasOverflowed is set if writes are absent from the lists.
	HasOverflowed bool
}

// Watcher collects the writes to an index. It is safe for concurrent use.
type Watcher struct {
	watchers *watchers
	changes  Changes // Guarded by watchers.mutex.
}

type watchers struct {
	isActive atomic.Bool // len(list) > 0
	mutex    sync.Mutex
	list     []*Watcher
}

// Watch returns a Watcher of every write that a search which starts afterwards may not see.
func (x *Index) Watch() *Watcher {
	watcher := &Watcher{watchers: &x.watchers}
	x.watchers.mutex.Lock()
	defer x.watchers.mutex.Unlock()
	x.watchers.list = append(x.watchers.list, watcher)
	x.watchers.isActive.Store(true)
	return watcher
}

// TakeChanges replaces changes, whose memory it reuses, with the writes since the previous call.
func (w *Watcher) TakeChanges(changes *Changes) {
	w.watchers.mutex.Lock()
	defer w.watchers.mutex.Unlock()
	*changes, w.changes = w.changes, Changes{Written: changes.Written[:0]}
}

// Close stops collecting.
func (w *Watcher) Close() {
	all := w.watchers
	all.mutex.Lock()
	defer all.mutex.Unlock()
	all.list = slices.DeleteFunc(all.list, func(other *Watcher) bool { return other == w })
	all.isActive.Store(len(all.list) > 0)
}

func (w *watchers) recordWrite(handle *entity.Handle, isReplacement bool) {
	if w.isActive.Load() {
		change := Change{entity.Location{IDKey: handle.IDKey, Slot: handle.Slot}, isReplacement}
		w.updateAll(func(changes *Changes) { changes.Written = append(changes.Written, change) })
	}
}

// recordSlots reports the entities in slots as written, with their values unchanged.
func (w *watchers) recordSlots(layout *entity.Layout, slots []entity.Slot) {
	w.updateAll(func(changes *Changes) {
		for _, slot := range slots {
			changes.Written = append(changes.Written, Change{Location: entity.Location{IDKey: layout.LoadIDKey(slot), Slot: slot}})
		}
	})
}

func (w *watchers) recordRemoval(handle *entity.Handle, id []byte) {
	if w.isActive.Load() {
		removal := Removal{entity.Location{IDKey: handle.IDKey, Slot: handle.Slot}, string(id)}
		w.updateAll(func(changes *Changes) { changes.Removed = append(changes.Removed, removal) })
	}
}

func (w *watchers) updateAll(update func(*Changes)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, watcher := range w.list {
		if changes := &watcher.changes; len(changes.Written)+len(changes.Removed) < MaxWatchedChanges {
			update(changes)
		} else {
			changes.HasOverflowed = true
		}
	}
}
