package main

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

const (
	maxQueuedAcknowledgements = 10_000
	confirmationTimeout       = 5 * time.Second
)

var errStreamRecreated = errors.New("the stream was deleted and created again")

// acknowledgeMessages acknowledges the messages of the stream that was created at createdAt, until queue is closed.
//
// JetStream matches an acknowledgement by names and a sequence number, so one that arrives after the stream was
// created again would discard a new message. Each batch therefore follows a check of the stream's creation time.
// The process can stall after that check, so another one follows the batch, and undoes it if the stream is new.
// A lost acknowledgement is harmless: the message is delivered again and counts once.
func acknowledgeMessages(streams jetstream.JetStream, createdAt time.Time, queue <-chan jetstream.Msg, stop context.CancelCauseFunc) {
	hasUncheckedBatch := false
	checkStream := func() (isSame bool) {
		stream, err := streams.Stream(context.Background(), *streamName)
		if isSame = err == nil && stream.CachedInfo().Created.Equal(createdAt); err == nil && !isSame {
			if stop(errStreamRecreated); hasUncheckedBatch {
				err = resetConsumer(stream)
			}
		}
		if hasUncheckedBatch = hasUncheckedBatch && err != nil; err != nil {
			log.Printf("messages stay unacknowledged: check stream %q: %v", *streamName, err)
		}
		return isSame
	}
	for first := range queue {
		batch := []jetstream.Msg{first}
		for range len(queue) {
			batch = append(batch, <-queue)
		}
		if checkStream() {
			acknowledgeBatch(batch)
			hasUncheckedBatch = true
			checkStream()
		}
	}
	if hasUncheckedBatch {
		checkStream()
	}
}

// acknowledgeBatch waits until the server has processed the acknowledgements, so that none follows a reset.
func acknowledgeBatch(batch []jetstream.Msg) {
	for _, message := range batch[:len(batch)-1] {
		_ = message.Ack()
	}
	ctx, cancel := context.WithTimeout(context.Background(), confirmationTimeout)
	defer cancel()
	_ = batch[len(batch)-1].DoubleAck(ctx)
}

// resetConsumer has all messages of stream delivered again. If the server cannot reset the consumer, it is deleted,
// which ends its processes. Their next start creates it again.
func resetConsumer(stream jetstream.Stream) error {
	_, err := stream.Consumer(context.Background(), consumerName)
	if errors.Is(err, jetstream.ErrConsumerNotFound) {
		return nil
	}
	if _, err = stream.ResetConsumerToSequence(context.Background(), consumerName, 1); err != nil {
		err = stream.DeleteConsumer(context.Background(), consumerName)
	}
	return err
}
