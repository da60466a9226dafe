package main

import (
	"context"
	"errors"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/nats-io/nats.go/jetstream"
)

// recreatingJetStream creates a stream again between its lookup and the caller's next step.
type recreatingJetStream struct{ jetstream.JetStream }

func (r recreatingJetStream) Stream(ctx context.Context, name string) (jetstream.Stream, error) {
	stream, lookupError := r.JetStream.Stream(ctx, name)
	deletionError := r.DeleteStream(ctx, name)
	_, err := r.CreateStream(ctx, jetstream.StreamConfig{Name: name})
	return stream, errors.Join(lookupError, deletionError, err)
}

type staleMessage struct {
	jetstream.Msg
	violation error
}

func (m *staleMessage) Ack() error {
	m.violation = errors.New("a message was acknowledged after its stream was created again")
	return nil
}

func TestKnownIssueStalledConsumerAcknowledgesInTheNextStream(t *testing.T) {
	_, streams := startJetStream(t)
	stream, err := streams.Stream(t.Context(), "signals")
	assertion.RequireNoError(t, err)
	message, queue := &staleMessage{}, make(chan jetstream.Msg, 1)
	queue <- message
	close(queue)
	acknowledgeMessages(recreatingJetStream{streams}, stream.CachedInfo().Created, queue, func(error) {})
	assertion.ExpectFailure(t, message.violation)
}
