package readservice

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/memorybudget"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// A read whose reply finds no room in Service.replyBudget ends without a reply, and runs again once it has a reservation.
// Meanwhile it holds no worker, no turn and no hits.

const (
	maxWaitingReads = 256
	// maxSendTime is how long an unsent reply keeps its reservation, so that a stalled router does not stop the others.
	maxSendTime = 5 * time.Second
)

var errNoReplyMemory = errors.New("the reply exceeds the free part of the memory budget")

// reserveReply ensures that state.reservation covers sizeBytes.
func (s *Service) reserveReply(state *readState, sizeBytes int) error {
	if state.call.frame != nil && sizeBytes > storageapi.MaxFrameAnswerBytes {
		return errTooLargeForFrame
	}
	if !s.replyBudget.TryReserve(&state.reservation, sizeBytes) {
		state.neededBytes = sizeBytes
		return errNoReplyMemory
	}
	return nil
}

// resumeWithMemory waits for sizeBytes until half of timeLeft has passed, and then runs or refuses c.
func (s *Service) resumeWithMemory(reads *scheduler[call], c call, sizeBytes int, timeLeft time.Duration) {
	ctx, cancel := context.WithDeadline(context.Background(), c.request.Received.Add(timeLeft/2))
	defer cancel()
	err := errOverloaded
	if s.waitingReadCount.Add(1) <= maxWaitingReads {
		c.reservation, err = s.replyBudget.WaitForRoom(ctx, sizeBytes)
	}
	s.waitingReadCount.Add(-1)
	if err != nil || !reads.submit(c) {
		c.refusal = errOverloaded
		c.handle(c, nil)
	}
}

func sendLargeReply(request *transport.Request, reply storageapi.QueryReply, reservation memorybudget.Reservation) {
	release := sync.OnceFunc(reservation.Release)
	request.ReplyAndNotify(reply.AppendTo(nil), release)
	time.AfterFunc(maxSendTime, release)
}
