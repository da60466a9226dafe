package entity

import "github.com/feeddb/feeddb/internal/model/schema"

// maxResidentColdBytes is the size of its small records beyond which a store of rarely read entities keeps them in files.
const maxResidentColdBytes = 4 << 20

// NewStoreWithBlobsOf returns an empty store for rarely read entities, whose records refer to the blobs of parent.
// A reader must also be within an epoch of parent.
func NewStoreWithBlobsOf(parent *Store, fields []schema.Field, fieldCounts ...int) *Store {
	store := NewStore(fields, parent.Hasher, parent.arena.scratchDirectory, fieldCounts...)
	store.arena.parent = &parent.arena
	return store
}

// allocateSmallBlock returns blockBytes for small records.
func (a *arena) allocateSmallBlock() extent {
	a.mutex.Lock()
	usesFile := a.parent != nil && a.smallBytes >= maxResidentColdBytes
	a.mutex.Unlock()
	if !usesFile {
		return a.allocateBlock()
	}
	address := uint64(a.allocateLarge(findSizeClass(blockBytes))) % (1 << addressBits)
	return extent{address, address + blockBytes/unitBytes}
}
