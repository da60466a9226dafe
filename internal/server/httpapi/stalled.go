package httpapi

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/memorybudget"
)

const (
	// incompleteRequestBytes is about the memory of a request that waits for its headers: a buffer and a stack.
	incompleteRequestBytes = 2 * bufferBytes
	// answerStallTimeout exceeds stallTimeout, because a reader's progress shows in steps of at least maxInlineResponseBytes.
	answerStallTimeout = 5 * time.Second
	// sendRetryInterval is the time between attempts to send an answer to a full socket. Linux reports a socket as
	// writable only once a third of its send buffer is free, which can take a steady reader longer than answerStallTimeout.
	sendRetryInterval = 100 * time.Millisecond
)

// incompleteRequests holds the connections that wait for the headers or the short body of a request, which needs no token.
type incompleteRequests struct {
	mutex       sync.Mutex
	connections list.List // The one that has waited longest is first.
}

// readInput reads from c. If more than maxCount connections then wait, it evicts the one that has waited longest.
func (r *incompleteRequests) readInput(c *connection, buffer []byte, maxCount int) (int, error) {
	r.mutex.Lock()
	element := r.connections.PushBack(c)
	if r.connections.Len() > maxCount {
		_ = r.connections.Remove(r.connections.Front()).(*connection).socket.SetReadDeadline(time.Now()) // It fails only if the socket is closed.
	}
	r.mutex.Unlock()
	count, err := c.Conn.Read(buffer)
	if err != nil {
		c.requestDeadline = time.Now() // fasthttp may read again.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connections.Remove(element)
	return count, err
}

// answerMemory is a user value, which fasthttp closes after it has written the response or failed to.
type answerMemory struct {
	memorybudget.Reservation
	connection *connection
	progressAt atomic.Int64 // A time.Duration since processStart, or 0 before the first write.
	isClosed   atomic.Bool
}

// recordProgress precedes each write. The first call starts the send retries.
func (m *answerMemory) recordProgress() {
	if m.progressAt.Swap(int64(time.Since(processStart))) == 0 {
		time.AfterFunc(sendRetryInterval, m.retrySend)
	}
}

// retrySend makes a waiting Flush try the socket again, in each sendRetryInterval until Close.
func (m *answerMemory) retrySend() {
	if !m.isClosed.Load() {
		m.connection.task.Wake()
		time.AfterFunc(sendRetryInterval, m.retrySend)
	}
}

func (m *answerMemory) Close() error {
	m.isClosed.Store(true)
	m.connection.server.answers.Delete(m)
	m.connection.answer = nil
	m.Release()
	return nil
}

// evictStalledAnswers fails the responses that hold a reservation, and whose clients have read next to nothing for timeout.
func (s *Server) evictStalledAnswers(timeout time.Duration) {
	for key := range s.answers.Range {
		answer := key.(*answerMemory)
		if progressAt := time.Duration(answer.progressAt.Load()); progressAt != 0 && time.Since(processStart)-progressAt > timeout {
			_ = answer.connection.socket.SetWriteDeadline(time.Now()) // It fails only if the socket is closed.
		}
	}
}
