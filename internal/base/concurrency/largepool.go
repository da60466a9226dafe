package concurrency

import (
	"sync"
	"weak"
)

// LargePool holds a few idle values until a garbage collection. A sync.Pool keeps one for each processor and
// counts them as live, which for values of megabytes raises the heap by hundreds. The zero value is empty.
type LargePool[T any] struct {
	mutex sync.Mutex
	idle  []weak.Pointer[T]
}

const maxIdleLargeValues = 8

// TryGet removes and returns the value that was put last, or nil if none remains.
func (p *LargePool[T]) TryGet() (value *T) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for value == nil && len(p.idle) > 0 {
		value, p.idle = p.idle[len(p.idle)-1].Value(), p.idle[:len(p.idle)-1]
	}
	return value
}

// Get is TryGet, but returns a new zero value instead of nil.
func (p *LargePool[T]) Get() *T {
	if value := p.TryGet(); value != nil {
		return value
	}
	return new(T)
}

// Put adds a value that the caller no longer uses.
func (p *LargePool[T]) Put(value *T) {
	pointer := weak.Make(value)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) < maxIdleLargeValues {
		p.idle = append(p.idle, pointer)
	}
}
