package readservice

import (
	"errors"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// maxCollectedBytes is the size from which the collected answers of a frame are sent before its other queries run.
const maxCollectedBytes = transport.MaxPartSize / 4

// A part has room for one more answer of the largest size.
const _ = uint(transport.MaxPartSize - maxCollectedBytes - storageapi.MaxFrameAnswerBytes*5/4)

var errTooLargeForFrame = errors.New("the reply is too large for a frame")

// queryFrame is a received call of storageapi.MethodQueryFrame.
//
// Each of its queries is admitted, run and refused as if it had arrived alone. A frameRun executes them in order and collects their
// answers, so that the usual frame is one part and one socket write. A query that turns out to be long, or to need the disk, ends its run:
// the answers so far are sent, a new goroutine takes the remaining queries, and the long one answers in a part of its own.
type queryFrame struct {
	storageapi.QueryFrame
	request  *transport.Request
	firstRun frameRun

	mutex sync.Mutex // Orders the parts.
	// unsentCount counts the queries whose answers are not sent. The part that makes it 0 is the last.
	unsentCount int
	// isShared is set before any goroutine but the connection's reader uses the frame, which is then not reused.
	isShared bool
}

// frameRun is one goroutine's pass over the queries of a frame.
type frameRun struct {
	service   *Service
	frame     *queryFrame
	nextIndex int
	// inlineUntil is when the remaining queries go to the workers.
	inlineUntil    time.Time
	collected      []byte
	collectedCount int
	isEnded        bool   // Another run has the remaining queries.
	end            func() // endRun, bound once.
}

// begin prepares the run of the queries from nextIndex on. It may be inline for inlineTime.
func (r *frameRun) begin(service *Service, frame *queryFrame, nextIndex int, inlineTime time.Duration) {
	if r.end == nil {
		r.end = r.endRun
	}
	r.service, r.frame, r.nextIndex, r.inlineUntil = service, frame, nextIndex, time.Now().Add(inlineTime)
}

var queryFrames = sync.Pool{New: func() any { return new(queryFrame) }}

func (s *Service) handleQueryFrame(request *transport.Request) {
	frame := queryFrames.Get().(*queryFrame)
	if err := frame.Decode(request.Body); err != nil {
		request.ReplyError(err)
		return
	}
	frame.request, frame.unsentCount = request, len(frame.Queries)
	frame.firstRun.begin(s, frame, 0, maxInlineDelay-request.ReaderDelay)
	frame.firstRun.runQueries()
	if !frame.isShared {
		request.Recycle()
		queryFrames.Put(frame)
	}
}

func (r *frameRun) runQueries() {
	s, frame := r.service, r.frame
	for !r.isEnded && r.nextIndex < len(frame.Queries) {
		c := call{request: frame.request, handle: s.queryHandler, frame: frame, queryIndex: r.nextIndex}
		r.nextIndex++
		if stall := s.Transport.SampleStall(); stall > 0 {
			r.shareFrame()
			s.submitQueryAfter(stall, c)
		} else if !r.runInline(c) {
			r.shareFrame()
			s.submitRead(s.reads, c)
		}
		if len(r.collected) >= maxCollectedBytes {
			r.sendCollected()
		}
	}
	r.sendCollected()
}

func (r *frameRun) runInline(c call) bool {
	c.isInline, c.run = true, r
	return time.Until(r.inlineUntil) > 0 && r.service.reads.runInline(c, r.end)
}

func (s *Service) submitQueryAfter(delay time.Duration, c call) {
	time.AfterFunc(delay, func() { s.submitRead(s.reads, c) })
}

func (r *frameRun) shareFrame() {
	if r == &r.frame.firstRun {
		r.frame.isShared = true
	}
}

// endRun lets the query in progress keep the goroutine.
func (r *frameRun) endRun() {
	if r.isEnded {
		return
	}
	r.isEnded = true
	r.shareFrame()
	r.sendCollected()
	if r == &r.frame.firstRun {
		r.frame.request.ReleaseReader()
	}
	if r.nextIndex < len(r.frame.Queries) {
		next := new(frameRun)
		next.begin(r.service, r.frame, r.nextIndex, maxInlineDelay)
		go func() {
			concurrency.GrowStack()
			next.runQueries()
		}()
	}
}

func (r *frameRun) sendCollected() {
	if r.collectedCount > 0 {
		r.frame.sendPart(r.collected, r.collectedCount)
		r.collected, r.collectedCount = r.collected[:0], 0
	}
}

func (f *queryFrame) sendPart(answers []byte, answerCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unsentCount -= answerCount
	f.request.ReplyPart(answers, f.unsentCount == 0)
}

// sendAnswer answers a query of a frame. A nil reply is too large for it. buffer may be used and is returned.
func (c *call) sendAnswer(reply *storageapi.QueryReply, buffer []byte) []byte {
	if c.isInline {
		c.run.collected = c.appendAnswer(c.run.collected, reply)
		c.run.collectedCount++
		return buffer
	}
	buffer = c.appendAnswer(buffer[:0], reply)
	c.frame.sendPart(buffer, 1)
	return buffer
}

func (c *call) appendAnswer(buffer []byte, reply *storageapi.QueryReply) []byte {
	if reply == nil {
		return storageapi.AppendTooLargeAnswer(buffer, c.queryIndex)
	}
	return c.frame.AppendAnswer(buffer, c.queryIndex, reply)
}
