package entity

import "unsafe"

// MeasureMemory returns the memory that the entities use: anonymous memory for rows, ids and small records, and mapped files for large ones.
// It excludes what is free for reuse.
func (s *Store) MeasureMemory() (residentBytes, mappedBytes int) {
	for index := range s.stripes {
		stripe := &s.stripes[index]
		stripe.mutex.Lock()
		residentBytes -= stripe.records.freeBytes + stripe.records.block.sizeBytes()
		stripe.mutex.Unlock()
	}
	s.pages.mutex.Lock()
	residentBytes += s.pages.pageCount*int(unsafe.Sizeof(idPage{})) + 8*(headerWords+s.Layout().WordCount)*s.Len()
	s.pages.mutex.Unlock()

	s.arena.mutex.Lock()
	defer s.arena.mutex.Unlock()
	for _, mapping := range s.arena.largeMappings {
		mappedBytes += len(mapping)
	}
	for class, free := range &s.arena.freeLarge {
		mappedBytes -= len(free) * classBytes[class]
	}
	return residentBytes + s.arena.smallBytes, mappedBytes - s.arena.large.sizeBytes()
}

func (e *extent) sizeBytes() int { return int(e.end-e.next) * unitBytes }
