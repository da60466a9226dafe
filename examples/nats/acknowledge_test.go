package main

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/nats-io/nats.go/jetstream"
)

// stalledMessage runs beforeAcknowledgement between the check of its stream and its acknowledgement.
type stalledMessage struct {
	jetstream.Msg
	beforeAcknowledgement func()
}

func (m stalledMessage) Ack() error { return m.DoubleAck(context.Background()) }

func (m stalledMessage) DoubleAck(context.Context) error {
	m.beforeAcknowledgement()
	return m.Msg.DoubleAck(context.Background())
}

// checkStalledAcknowledgement creates the stream again with retention during a stall. It returns an error if the new stream's message is discarded.
func checkStalledAcknowledgement(t *testing.T, retention jetstream.RetentionPolicy) error {
	_, streams := startJetStream(t)
	stream, err := streams.Stream(t.Context(), "signals")
	assertion.RequireNoError(t, err)
	var consumer jetstream.Consumer
	receiveMessage := func() jetstream.Msg {
		publishMessage(t, streams, validSignal)
		consumer, err = createConsumer(t.Context(), stream)
		assertion.RequireNoError(t, err)
		message, err := consumer.Next()
		assertion.RequireNoError(t, err)
		return message
	}
	queue := make(chan jetstream.Msg, 1)
	queue <- stalledMessage{receiveMessage(), sync.OnceFunc(func() {
		assertion.RequireNoError(t, streams.DeleteStream(t.Context(), "signals"))
		_, err := streams.CreateStream(t.Context(), jetstream.StreamConfig{Name: "signals", Retention: retention})
		assertion.RequireNoError(t, err)
		receiveMessage()
	})}
	close(queue)
	acknowledgeMessages(streams, stream.CachedInfo().Created, queue, func(error) {})
	info, err := consumer.Info(t.Context())
	assertion.RequireNoError(t, err)
	if info.NumAckPending == 0 && info.NumPending == 0 {
		return errors.New("the new stream's unsettled message will not be delivered again")
	}
	return nil
}

func TestStalledAcknowledgementDiscardsNoMessageOfTheNextStream(t *testing.T) {
	assertion.RequireNoError(t, checkStalledAcknowledgement(t, jetstream.LimitsPolicy))
}
