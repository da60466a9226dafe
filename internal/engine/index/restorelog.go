package index

import (
	"bytes"
	"sync"
)

// restoreLog lists the ids that have moved from the deleted entities to the visible ones. It refers only to
// its end, so the garbage collector frees the entries that no search needs. The zero value is ready.
type restoreLog struct {
	mutex sync.Mutex
	end   *restoreEntry
}

// restoreEntry is empty while it is the end of its log, and immutable afterwards.
type restoreEntry struct {
	id   []byte
	next *restoreEntry
}

func (l *restoreLog) appendID(id []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.end != nil {
		*l.end = restoreEntry{bytes.Clone(id), new(restoreEntry)}
		l.end = l.end.next
	}
}

func (l *restoreLog) getEnd() *restoreEntry {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.end == nil {
		l.end = new(restoreEntry)
	}
	return l.end
}

// collectIDs returns the ids that have been appended since getEnd returned start.
func (l *restoreLog) collectIDs(start *restoreEntry) map[string][]byte {
	ids := map[string][]byte{}
	for entry, end := start, l.getEnd(); entry != end; entry = entry.next {
		ids[string(entry.id)] = entry.id
	}
	return ids
}
