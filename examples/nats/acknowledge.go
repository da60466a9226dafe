package main

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/nats-io/nats.go/jetstream"
)

const maxQueuedAcknowledgements = 10_000

var errStreamRecreated = errors.New("the stream was deleted and created again")

// acknowledgeMessages acknowledges the messages of the stream that was created at createdAt, until queue is closed.
//
// JetStream matches an acknowledgement by names and a sequence number, so one that arrives after the stream was
// created again would discard a new message. Each batch therefore follows a check of the stream's creation time.
// A lost acknowledgement is harmless: the message is delivered again and counts once.
func acknowledgeMessages(streams jetstream.JetStream, createdAt time.Time, queue <-chan jetstream.Msg, stop context.CancelCauseFunc) {
	for first := range queue {
		batch := []jetstream.Msg{first}
		for range len(queue) {
			batch = append(batch, <-queue)
		}
		switch stream, err := streams.Stream(context.Background(), *streamName); {
		case err != nil:
			log.Printf("%d messages stay unacknowledged: look up stream %q: %v", len(batch), *streamName, err)
		case !stream.CachedInfo().Created.Equal(createdAt):
			stop(errStreamRecreated)
		default:
			for _, message := range batch {
				_ = message.Ack()
			}
		}
	}
}
