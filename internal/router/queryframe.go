package router

import (
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// errMalformedPart counts as an error of the node, and not of the connection.
var errMalformedPart = &transport.RemoteError{Message: "the answers to a frame are malformed or incomplete"}

// queryFrame is the call that carries one batch's queries to one node. It gives each of its reads exactly one outcome.
type queryFrame struct {
	router *Router
	route  *routing.Route

	mutex sync.Mutex
	// reads is indexed like the frame's queries. An element is nil once it has its outcome, since that read may then be reused.
	reads []*delegatedRead
}

func (f *queryFrame) appendBody(buffer []byte, delay time.Duration) []byte {
	header := storageapi.QueryFrameHeader{Shards: f.route.Shards, Delay: delay, HasFullLimits: f.route.Position == 0}
	buffer = header.AppendTo(buffer)
	for _, read := range f.reads {
		buffer = append(buffer, read.query...)
	}
	return buffer
}

// HandlePart implements transport.PartReceiver.
func (f *queryFrame) HandlePart(body []byte, isLast bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var memory [32]storageapi.EmptyReply
	var decoded storageapi.QueryReply
	now, reader, summaries := time.Now(), codec.NewReader(body), memory[:0]
	for reader.Len() > 0 && reader.Err() == nil {
		answer := storageapi.ReadFrameAnswer(reader)
		if reader.Err() != nil || !f.isAwaited(&answer) {
			isLast = true
			break
		}
		switch read := f.takeRead(answer.Index); {
		case answer.Kind == storageapi.AnswerEmpty:
			summaries = append(summaries, answer.Empty)
			read.receivePlainReply(f, &answer.Empty, &query.Hits{}, now)
		case read.mayStoreHits(&answer) && decoded.Decode(answer.Reply) == nil && decoded.IsPlain(&f.route.Shards):
			summaries = append(summaries, decoded.Summarize())
			read.receivePlainReply(f, &summaries[len(summaries)-1], &decoded.Hits, now)
		default:
			read.receiveAnswer(f, &answer, now)
		}
	}
	if len(summaries) > 0 {
		f.router.tracker.ObserveEmptyReplies(f.route, summaries, now)
	}
	if isLast {
		f.failReads(errMalformedPart, now)
	}
}

func (f *queryFrame) isAwaited(answer *storageapi.FrameAnswer) bool {
	if answer.Index >= len(f.reads) || f.reads[answer.Index] == nil {
		return false
	}
	return answer.Kind != storageapi.AnswerEmpty || !f.reads[answer.Index].IsLookup
}

func (f *queryFrame) takeRead(index int) (read *delegatedRead) {
	read, f.reads[index] = f.reads[index], nil
	return read
}

// HandleFailure implements transport.PartReceiver.
func (f *queryFrame) HandleFailure(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failReads(err, time.Now())
}

// failReads ends the calls that have no outcome yet.
func (f *queryFrame) failReads(err error, now time.Time) {
	for index := range f.reads {
		if read := f.takeRead(index); read != nil {
			read.finishCall(f, func(call *readCall) { call.recordOutcome(nil, err, now) })
		}
	}
}
