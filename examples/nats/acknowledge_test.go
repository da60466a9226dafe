package main

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/nats-io/nats.go/jetstream"
)

// stalledMessage runs beforeAcknowledgement between the check of its stream and its acknowledgement.
type stalledMessage struct {
	jetstream.Msg
	beforeAcknowledgement func()
}

func (m stalledMessage) Reply() string {
	m.beforeAcknowledgement()
	return m.Msg.Reply()
}

// checkStalledAcknowledgement creates the stream again with retention during a stall, and expects that its message is kept.
// The new stream's process waits for the fence if usesFence is true.
func checkStalledAcknowledgement(t *testing.T, retention jetstream.RetentionPolicy, usesFence bool) {
	if defaultTimeout := confirmationTimeout; usesFence {
		confirmationTimeout = 100 * time.Millisecond
		defer func() { confirmationTimeout = defaultTimeout }()
	}
	_, streams := startJetStream(t)
	stream, err := streams.Stream(t.Context(), "signals")
	assertion.RequireNoError(t, err)
	consumer, err := createConsumer(t.Context(), stream)
	assertion.RequireNoError(t, err)
	receiveMessage := func() jetstream.Msg {
		message, err := consumer.Next()
		assertion.RequireNoError(t, err)
		return message
	}
	publishMessage(t, streams, validSignal)
	queue := make(chan jetstream.Msg, 1)
	queue <- stalledMessage{receiveMessage(), sync.OnceFunc(func() {
		assertion.RequireNoError(t, streams.DeleteStream(t.Context(), "signals"))
		_, err := streams.CreateStream(t.Context(), jetstream.StreamConfig{Name: "signals", Retention: retention})
		assertion.RequireNoError(t, err)
		consumer, err = createConsumer(t.Context(), stream)
		assertion.RequireNoError(t, err)
		publishMessage(t, streams, validSignal)
		stall, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if !usesFence || waitForEarlierAcknowledgements(stall, streams.Conn(), consumer) == nil {
			if receiveMessage(); usesFence {
				t.Error("a message was delivered during the stall")
			}
		}
	})}
	close(queue)
	acknowledgeMessages(streams, stream.CachedInfo().Created, queue, func(error) {})
	assertion.RequireNoError(t, waitForEarlierAcknowledgements(t.Context(), streams.Conn(), consumer))
	info, err := consumer.Info(t.Context())
	assertion.RequireNoError(t, err)
	if info.NumAckPending == 0 && info.NumPending == 0 {
		t.Fatal("the new stream's unsettled message will not be delivered again")
	}
	receiveMessage()
}

func TestStalledAcknowledgementDiscardsNoMessageOfTheNextStream(t *testing.T) {
	for _, retention := range []jetstream.RetentionPolicy{jetstream.LimitsPolicy, jetstream.WorkQueuePolicy, jetstream.InterestPolicy} {
		t.Run(retention.String(), func(t *testing.T) { checkStalledAcknowledgement(t, retention, true) })
	}
	t.Run("WithoutFence", func(t *testing.T) { checkStalledAcknowledgement(t, jetstream.LimitsPolicy, false) })
}
