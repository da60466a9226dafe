package search

// taskQueue is a binary max-heap by bound. container/heap would cost an interface call per comparison.
type taskQueue []queuedTask

type queuedTask struct {
	bound float64
	index int // In traversal.tasks.
}

func (q *taskQueue) push(added queuedTask) {
	*q = append(*q, added)
	heap, position := *q, len(*q)-1
	for ; position > 0 && heap[(position-1)/2].bound < added.bound; position = (position - 1) / 2 {
		heap[position] = heap[(position-1)/2]
	}
	heap[position] = added
}

func (q *taskQueue) pop() {
	heap, last := *q, len(*q)-1
	if heap[0], *q = heap[last], heap[:last]; last > 0 {
		q.lowerFirst(heap[0].bound)
	}
}

// lowerFirst changes the bound of the first task.
func (q taskQueue) lowerFirst(bound float64) {
	moved, position := queuedTask{bound, q[0].index}, 0
	for child := 1; child < len(q); child = 2*position + 1 {
		if child+1 < len(q) {
			offset := 0 // This form compiles without a branch.
			if q[child+1].bound > q[child].bound {
				offset = 1
			}
			child += offset
		}
		if q[child].bound <= bound {
			break
		}
		q[position], position = q[child], child
	}
	q[position] = moved
}

// findSecondBound returns the highest among lowest and the bounds of all tasks but the first.
func (q taskQueue) findSecondBound(lowest float64) float64 {
	for _, child := range q[1:min(3, len(q))] {
		lowest = max(lowest, child.bound)
	}
	return lowest
}

// pool hands out objects with stable addresses, and keeps their buffers for the next search.
type pool[T any] struct {
	objects   []*T
	usedCount int
}

func (p *pool[T]) reset() { p.usedCount = 0 }

func (p *pool[T]) allocated() []*T { return p.objects[:p.usedCount] }

// allocate returns an object in the state in which an earlier search left it.
func (p *pool[T]) allocate() *T {
	if p.usedCount == len(p.objects) {
		p.objects = append(p.objects, new(T))
	}
	p.usedCount++
	return p.objects[p.usedCount-1]
}
