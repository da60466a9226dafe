package main

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const (
	maxQueuedAcknowledgements = 10_000
	acknowledgementBody       = "+ACK"
)

// confirmationTimeout bounds the wait for a reply, which the server omits for an acknowledgement that it ignores. Tests shorten it.
var confirmationTimeout = 5 * time.Second

var errStreamRecreated = errors.New("the stream was deleted and created again")

// acknowledgeMessages acknowledges the messages of the stream that was created at createdAt, until queue is closed.
//
// JetStream matches an acknowledgement by names and a sequence number, so one that arrives after the stream was
// created again would discard a new message. Each batch therefore follows a check of the stream's creation time.
// The process can stall after that check, so it subscribes to the fence subject, which delays a new stream's deliveries.
// Earlier versions ignore the fence, so another check follows the batch, and undoes it if the stream is new.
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
	var connection *nats.Conn
	defer func() { connection.Close() }()
	for first := range queue {
		batch := []jetstream.Msg{first}
		for range len(queue) {
			batch = append(batch, <-queue)
		}
		var err error
		if connection == nil || connection.IsClosed() {
			connection, err = connectWithoutReconnection(streams.Conn())
		}
		isSent := false
		if err == nil {
			isSent, err = acknowledgeBatch(connection, batch, checkStream)
		}
		if err != nil {
			log.Printf("messages may stay unacknowledged: %v", err)
		}
		if isSent {
			hasUncheckedBatch = true
			checkStream()
		}
	}
	if hasUncheckedBatch {
		checkStream()
	}
}

// acknowledgeBatch acknowledges batch if checkStream passes, and is subscribed to the fence subject for both steps.
// It waits until the server has processed the acknowledgements, so that none follows a reset.
func acknowledgeBatch(connection *nats.Conn, batch []jetstream.Msg, checkStream func() bool) (isSent bool, err error) {
	fence, err := connection.SubscribeSync(getFenceSubject())
	if err != nil {
		return false, err
	}
	defer func() { _ = fence.Unsubscribe() }() // It fails only on a closed connection.
	if err := connection.Flush(); err != nil || !checkStream() {
		return false, err
	}
	for _, message := range batch[:len(batch)-1] {
		_ = connection.Publish(message.Reply(), []byte(acknowledgementBody)) // The request below reports a closed connection.
	}
	_, err = connection.Request(batch[len(batch)-1].Reply(), []byte(acknowledgementBody), confirmationTimeout)
	return true, err
}

// resetConsumer has all messages of stream delivered again. If the server cannot reset the consumer, it is deleted,
// which ends its processes. Their next start creates it again.
func resetConsumer(stream jetstream.Stream) error {
	consumer, err := stream.Consumer(context.Background(), consumerName)
	if errors.Is(err, jetstream.ErrConsumerNotFound) || err == nil && consumer.CachedInfo().Delivered.Consumer == 0 {
		return nil
	}
	if _, err = stream.ResetConsumerToSequence(context.Background(), consumerName, 1); err != nil {
		err = stream.DeleteConsumer(context.Background(), consumerName)
	}
	return err
}
