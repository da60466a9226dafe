package search

import "github.com/feeddb/feeddb/internal/base/prefetch"

// taskQueue is a binary heap. container/heap would cost an interface call per comparison.
type taskQueue []queuedTask

type queuedTask struct {
	bound float64
	order uint32 // The next rank plus the segment's RankOffset.
	index uint32 // In traversal.tasks.
}

// precedes prefers the lower rank among equal bounds, because tied entries are in the order of their ids.
func (t *queuedTask) precedes(other *queuedTask) bool {
	if t.bound == other.bound {
		return t.order < other.order
	}
	return t.bound > other.bound
}

func (q *taskQueue) push(added queuedTask) {
	*q = append(*q, added)
	heap, position := *q, len(*q)-1
	for ; position > 0 && added.precedes(&heap[(position-1)/2]); position = (position - 1) / 2 {
		heap[position] = heap[(position-1)/2]
	}
	heap[position] = added
}

func (q *taskQueue) pop() {
	heap, last := *q, len(*q)-1
	*q = heap[:last]
	if last > 0 {
		q.replaceFirst(heap[last])
	}
}

func (q taskQueue) replaceFirst(added queuedTask) {
	position := 0
	for child := 1; child < len(q); child = 2*position + 1 {
		if child+1 < len(q) {
			child += toInt(q[child+1].precedes(&q[child]))
		}
		if !q[child].precedes(&added) {
			break
		}
		q[position], position = q[child], child
	}
	q[position] = added
}

// pool hands out objects with stable addresses, and keeps their buffers for the next search.
type pool[T any] struct {
	objects   []*T
	usedCount int
}

func (p *pool[T]) reset() { p.usedCount = 0 }

func (p *pool[T]) allocated() []*T { return p.objects[:p.usedCount] }

// prefetchObjects prefetches the results of the next count calls of allocate.
func (p *pool[T]) prefetchObjects(count int) {
	for _, object := range p.objects[p.usedCount:min(p.usedCount+count, len(p.objects))] {
		prefetch.Value(object)
	}
}

// allocate returns an object in the state in which an earlier search left it.
func (p *pool[T]) allocate() *T {
	if p.usedCount == len(p.objects) {
		added := make([]T, 1+p.usedCount) // The processor prefetches adjacent objects.
		for index := range added {
			p.objects = append(p.objects, &added[index])
		}
	}
	p.usedCount++
	return p.objects[p.usedCount-1]
}
