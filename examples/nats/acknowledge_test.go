package main

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/nats-io/nats.go"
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

var errFenceHeld = errors.New("the fence subject has a subscriber")

// singleProbeConsumer ends waitForEarlierAcknowledgements after the first probe that finds a subscriber.
type singleProbeConsumer struct{ jetstream.Consumer }

func (singleProbeConsumer) Info(context.Context) (*jetstream.ConsumerInfo, error) {
	return nil, errFenceHeld
}

// checkFenceSubscriber needs no timeout, because the server reports the lack of a subscriber before it confirms a flush.
func checkFenceSubscriber(t *testing.T, connection *nats.Conn) {
	replies, err := connection.SubscribeSync(nats.NewInbox())
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, errors.Join(connection.PublishRequest(getFenceSubject(), replies.Subject, nil), connection.FlushTimeout(waitTimeout)))
	if count, _, err := replies.Pending(); count > 0 || err != nil {
		t.Errorf("the fence subject has no subscriber during the stall (error: %v)", err)
	}
}

// checkStalledAcknowledgement creates the stream again with retention during a stall, and returns an error if its message is lost.
// The new stream's process waits for the fence if usesFence is true. Each of wildcardSubjects gets a subscriber.
func checkStalledAcknowledgement(t *testing.T, retention jetstream.RetentionPolicy, usesFence bool, wildcardSubjects ...string) error {
	if defaultTimeout := confirmationTimeout; usesFence {
		confirmationTimeout = 100 * time.Millisecond
		defer func() { confirmationTimeout = defaultTimeout }()
	}
	_, streams := startJetStream(t)
	for _, subject := range wildcardSubjects {
		_, err := streams.Conn().Subscribe(subject, func(probe *nats.Msg) { _ = probe.Respond(nil) }) // The reply saves the timeout of each probe.
		assertion.RequireNoError(t, err)
	}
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
	oldMessage := receiveMessage()
	queue <- stalledMessage{oldMessage, sync.OnceFunc(func() {
		assertion.RequireNoError(t, streams.DeleteStream(t.Context(), "signals"))
		_, err := streams.CreateStream(t.Context(), jetstream.StreamConfig{Name: "signals", Retention: retention})
		assertion.RequireNoError(t, err)
		consumer, err = createConsumer(t.Context(), stream)
		assertion.RequireNoError(t, err)
		publishMessage(t, streams, validSignal)
		if len(wildcardSubjects) == 0 {
			checkFenceSubscriber(t, streams.Conn())
		}
		if !usesFence || !errors.Is(waitForEarlierAcknowledgements(t.Context(), streams.Conn(), singleProbeConsumer{consumer}), errFenceHeld) {
			if receiveMessage(); usesFence && len(wildcardSubjects) == 0 {
				t.Error("a message was delivered during the stall")
			}
		}
	})}
	close(queue)
	acknowledgeMessages(streams, stream.CachedInfo().Created, queue, func(error) {})
	// confirmationTimeout can expire before the server acts. It processes acknowledgements in order, and confirms one of progress.
	_, err = streams.Conn().Request(oldMessage.Reply(), []byte("+WPI"), waitTimeout)
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, waitForEarlierAcknowledgements(t.Context(), streams.Conn(), consumer))
	info, err := consumer.Info(t.Context())
	assertion.RequireNoError(t, err)
	if info.NumAckPending == 0 && info.NumPending == 0 {
		return errors.New("the new stream's unsettled message will not be delivered again")
	}
	_, err = consumer.Next()
	return err
}

func TestStalledAcknowledgementDiscardsNoMessageOfTheNextStream(t *testing.T) {
	for _, retention := range []jetstream.RetentionPolicy{jetstream.LimitsPolicy, jetstream.WorkQueuePolicy, jetstream.InterestPolicy} {
		t.Run(retention.String(), func(t *testing.T) { assertion.RequireNoError(t, checkStalledAcknowledgement(t, retention, true)) })
	}
	t.Run("WithoutFence", func(t *testing.T) {
		assertion.RequireNoError(t, checkStalledAcknowledgement(t, jetstream.LimitsPolicy, false))
	})
}
