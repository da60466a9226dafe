package importer

import (
	"hash/maphash"
	"runtime"
	"sync"
)

const (
	maxWorkers = 8 // More would wait for the one goroutine that reads the file.
	// chunkBytes is the approximate memory of the rows that are handed to a worker together.
	chunkBytes = 128 << 10
)

// rowWorkers processes rows in parallel. Rows with the same id go to the same worker, and keep their order.
type rowWorkers struct {
	seed    maphash.Seed
	queues  []rowQueue
	running sync.WaitGroup
}

type rowQueue struct {
	chunks       chan []row
	pending      []row
	pendingBytes int
}

func startRowWorkers(processRow func(row)) *rowWorkers {
	workers := &rowWorkers{seed: maphash.MakeSeed()}
	for range min(runtime.GOMAXPROCS(0), maxWorkers) {
		chunks := make(chan []row, 2)
		workers.queues = append(workers.queues, rowQueue{chunks: chunks})
		workers.running.Go(func() {
			for chunk := range chunks {
				for _, input := range chunk {
					processRow(input)
				}
			}
		})
	}
	return workers
}

// addRow queues a row whose columns are bound.
func (w *rowWorkers) addRow(input row) {
	queue := &w.queues[maphash.String(w.seed, input.getID())%uint64(len(w.queues))]
	queue.pending = append(queue.pending, input)
	queue.pendingBytes += input.estimateBytes()
	if queue.pendingBytes >= chunkBytes {
		queue.chunks <- queue.pending
		queue.pending, queue.pendingBytes = make([]row, 0, len(queue.pending)), 0
	}
}

// waitForRows returns once every row is processed and the workers have ended.
func (w *rowWorkers) waitForRows() {
	for _, queue := range w.queues {
		queue.chunks <- queue.pending
		close(queue.chunks)
	}
	w.running.Wait()
}
