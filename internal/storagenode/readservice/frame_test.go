package readservice

import (
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// answerChannel receives a frame's answers, and is closed when its call ends.
type answerChannel chan storageapi.FrameAnswer

func (c answerChannel) HandleFailure(error) { close(c) }

func (c answerChannel) HandlePart(body []byte, isLast bool) {
	for reader := codec.NewReader(slices.Clone(body)); reader.Len() > 0; {
		c <- storageapi.ReadFrameAnswer(reader)
	}
	if isLast {
		close(c)
	}
}

func sendFrame(endpoint *transport.Transport, header storageapi.QueryFrameHeader, requests ...[]byte) answerChannel {
	frame, answers := storageapi.QueryFrame{QueryFrameHeader: header}, make(answerChannel, len(requests))
	for _, request := range requests {
		frame.Queries = append(frame.Queries, storageapi.FramedQuery{Request: request})
	}
	endpoint.GoInParts(time.Now(), "a", transport.ClassQuery, storageapi.MethodQueryFrame, frame.AppendTo(nil), time.Minute, answers)
	return answers
}

func TestLoadOfListsDelaysNoOtherQueryOfItsFrame(t *testing.T) {
	node := &uncachedNode{finishLoads: make(chan struct{})}
	endpoint := startService(t, node)
	search, lookup := encodeQuery("", shard.Set{}), encodeQuery("viewer", shard.SetOf(0))
	answers := sendFrame(endpoint, storageapi.QueryFrameHeader{Shards: shard.SetOf(0)}, search, lookup, search, []byte("malformed"), search)
	kinds := map[int]storageapi.AnswerKind{}
	for range 4 {
		answer := <-answers
		kinds[answer.Index] = answer.Kind
	}
	if _, hasLookup := kinds[1]; len(kinds) != 4 || hasLookup || kinds[3] != storageapi.AnswerReply || kinds[4] != storageapi.AnswerEmpty {
		t.Errorf("the answers during the load are %v, expected empty ones to the searches and a refusal of query 3", kinds)
	}
	sendBurst(t, endpoint)
	close(node.finishLoads)
	if answer := <-answers; answer.Index != 1 {
		t.Errorf("the last answer is %+v, expected that to the lookup", answer)
	}
	if answer, isOpen := <-answers; isOpen {
		t.Errorf("received the further answer %+v, expected the end of the call", answer)
	}
}

func TestOnlyCompleteRepliesOfAFrameAreEmpty(t *testing.T) {
	endpoint := startService(t, new(uncachedNode))
	for name, header := range map[string]storageapi.QueryFrameHeader{
		"a shard is not served": {Shards: shard.SetOf(0, 1)},
		"the query has expired": {Shards: shard.SetOf(0), Delay: time.Hour},
	} {
		var reply storageapi.QueryReply
		answer := <-sendFrame(endpoint, header, encodeQuery("", shard.Set{}))
		if answer.Kind != storageapi.AnswerReply || reply.Decode(answer.Reply) != nil || reply.IsComplete(&header.Shards) {
			t.Errorf("%s: the answer is %+v, expected an incomplete reply", name, answer)
		}
	}
}
