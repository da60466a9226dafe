package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/nats-io/nats.go/jetstream"
)

const validSignal = `{"video_id": "v1", "counter": "views"}`

// consumeInProcess runs the consumer against a router whose writes handleWrite answers. It closes the result when the consumer ends.
func consumeInProcess(t *testing.T, serverURL string, handleWrite func(http.ResponseWriter)) <-chan struct{} {
	router := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			handleWrite(writer)
		}
	}))
	t.Cleanup(router.Close)
	*natsURL, *routerURLs = serverURL, router.URL
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		t.Log(consumeSignals(ctx))
	}()
	t.Cleanup(func() { <-ended })
	return ended
}

func publishMessage(t *testing.T, streams jetstream.JetStream, text string) {
	_, err := streams.Publish(t.Context(), "signals", []byte(text))
	assertion.RequireNoError(t, err)
}

func waitForDeadLetter(t *testing.T, streams jetstream.JetStream, sequence uint64) (message *jetstream.RawStreamMsg) {
	clustertest.WaitUntilNoError(t, func() error {
		stream, err := streams.Stream(t.Context(), "signals_rejected")
		if err == nil {
			message, err = stream.GetMsg(t.Context(), sequence)
		}
		return err
	})
	return message
}

func TestMessageOfADeletedStreamIsNotAcknowledged(t *testing.T) {
	serverURL, streams := startJetStream(t)
	publishMessage(t, streams, validSignal)
	writing, signalWrite := context.WithTimeout(t.Context(), waitTimeout)
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	ended := consumeInProcess(t, serverURL, func(writer http.ResponseWriter) {
		signalWrite()
		<-blocked.Done()
		fmt.Fprint(writer, `{"acknowledged": 1}`)
	})
	<-writing.Done()
	assertion.RequireNoError(t, streams.DeleteStream(t.Context(), "signals"))
	_, err := streams.CreateStream(t.Context(), jetstream.StreamConfig{Name: "signals"})
	assertion.RequireNoError(t, err)
	acknowledgements, err := streams.Conn().SubscribeSync("$JS.ACK.>")
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, streams.Conn().Flush())
	unblock()
	<-ended
	assertion.RequireNoError(t, streams.DeleteStream(t.Context(), "signals")) // A round trip, for the consumer's last messages.
	if count, _, err := acknowledgements.Pending(); count != 0 || err != nil {
		t.Errorf("%d acknowledgements and the error %v after the stream was created again, expected none", count, err)
	}
}

func TestMalformedMessagesAreRejected(t *testing.T) {
	serverURL, streams := startJetStream(t)
	consumeInProcess(t, serverURL, nil)
	for index, text := range []string{strings.Replace(validSignal, "v1", "ren\xe9", 1), fmt.Sprintf(`{"video_id": %q}`, strings.Repeat("v", 600_000)), strings.Repeat("x", int(streams.Conn().MaxPayload()))} {
		publishMessage(t, streams, text)
		if message := waitForDeadLetter(t, streams, uint64(index+1)); !bytes.Equal(message.Data, []byte(text)) {
			t.Errorf("dead letter %d has %d bytes, expected %d", index, len(message.Data), len(text))
		}
	}
}

func TestDeadLetterSaysThatItMayHaveCounted(t *testing.T) {
	serverURL, streams := startJetStream(t)
	publishMessage(t, streams, validSignal)
	var writeCount atomic.Int32
	consumeInProcess(t, serverURL, func(writer http.ResponseWriter) {
		if writeCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		writer.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(writer, `{"error": {"code": "op_id_expired"}}`)
	})
	if header := waitForDeadLetter(t, streams, 1).Header; header.Get("Feeddb-Outcome") != "unknown" {
		t.Errorf("headers = %v, expected the outcome unknown", header)
	}
}

func TestOpIDsHaveNanosecondsAfterTheLegacySequence(t *testing.T) {
	_, streams := startJetStream(t)
	stream, err := streams.Stream(t.Context(), "signals")
	assertion.RequireNoError(t, err)
	consumer, err := stream.CreateConsumer(t.Context(), jetstream.ConsumerConfig{Durable: consumerName})
	assertion.RequireNoError(t, err)
	for range 2 { // An upgrade, then a restart.
		publishMessage(t, streams, validSignal)
		_, err = consumer.Next()
		assertion.RequireNoError(t, err)
		consumer, err = createConsumer(t.Context(), stream)
		assertion.RequireNoError(t, err)
	}
	deriveAt := func(sequence uint64, nanoseconds int64) string {
		metadata := jetstream.MsgMetadata{Stream: "signals", Sequence: jetstream.SequencePair{Stream: sequence}, Timestamp: time.Unix(1, nanoseconds)}
		return deriveOpID(&metadata, getLastLegacySequence(consumer))
	}
	if deriveAt(1, 0) != client.DeriveOpID(time.Unix(1, 0), "signals/1") || deriveAt(2, 0) == deriveAt(2, 1) {
		t.Errorf("last legacy sequence = %d, expected the earlier op id for sequence 1, and distinct ones for 2", getLastLegacySequence(consumer))
	}
}
