// Command nats counts engagement signals from a NATS JetStream stream in feeddb.
//
// JetStream delivers a message again if the consumer dies before acknowledging it. The op id is derived
// from the message's stored time and sequence number, so the counters stay exact through any replay
// within feeddb's retry window. A message looks like {"video_id": "v1", "counter": "views"}.
//
// No message is discarded. One that feeddb may accept later, as after a schema change, is delivered again.
// One that it can never accept is moved to the dead-letter stream STREAM_rejected.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

var (
	natsURL    = flag.String("nats-url", nats.DefaultURL, "URL of the NATS server")
	streamName = flag.String("stream", "signals", "name of the JetStream stream")
	ackTimeout = flag.Duration("ack-timeout", time.Minute, "time after which JetStream delivers an unacknowledged message again")
	routerURLs = flag.String("url", "http://127.0.0.1:7100", "comma-separated URLs of feeddb routers")
	collection = flag.String("collection", "videos", "name of the feeddb collection")
)

const (
	consumerName      = "feeddb"
	deadLetterTimeout = 10 * time.Second
	// logInterval is the least time between two log lines with the same error code.
	logInterval = 10 * time.Second
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := consumeSignals(ctx); err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
}

func consumeSignals(ctx context.Context) error {
	database, err := client.New(client.Options{URLs: strings.Split(*routerURLs, ","), Token: os.Getenv("FEEDDB_TOKEN")})
	if err != nil {
		return err
	}
	defer database.Close()
	connection, err := nats.Connect(*natsURL, nats.ReconnectBufSize(-1)) // A buffered pull request could reach a later stream.
	if err != nil {
		return err
	}
	defer connection.Close()
	streams, err := jetstream.New(connection)
	if err != nil {
		return err
	}
	stream, err := streams.Stream(ctx, *streamName)
	if err != nil {
		return fmt.Errorf("look up stream %q: %w", *streamName, err)
	}
	consumer, err := createConsumer(ctx, stream)
	if err != nil {
		return err
	}
	if err := waitForEarlierAcknowledgements(ctx, connection, consumer); err != nil {
		return err
	}
	lastLegacySequence := getLastLegacySequence(consumer)
	messages, err := consumer.Messages()
	if err != nil {
		return err
	}
	defer messages.Stop()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	settled := make(chan jetstream.Msg, maxQueuedAcknowledgements)
	var acknowledging sync.WaitGroup
	acknowledging.Go(func() { acknowledgeMessages(streams, stream.CachedInfo().Created, settled, stop) })
	defer acknowledging.Wait()
	defer close(settled)
	writer := database.NewWriter(ctx, client.WriterOptions{})
	results := &resultHandler{streams: streams, settled: settled, loggedAt: map[api.Code]time.Time{}}
	for {
		message, err := messages.Next(jetstream.NextContext(ctx))
		if err != nil {
			return errors.Join(cmp.Or(context.Cause(ctx), err), writer.Close())
		}
		op, err := convertMessage(message, lastLegacySequence)
		if err == nil {
			err = writer.AddFunc(op, func(err error) { results.settleMessage(message, err) })
		}
		if err != nil {
			results.settleMessage(message, err)
		}
	}
}

func createConsumer(ctx context.Context, stream jetstream.Stream) (jetstream.Consumer, error) {
	metadata, err := buildConsumerMetadata(ctx, stream)
	if err != nil {
		return nil, err
	}
	// The Writer bounds the messages in progress. With a MaxAckPending, those that wait for a schema change would block the others.
	consumer, err := stream.CreateOrUpdateConsumer(ctx, jetstream.ConsumerConfig{
		Durable: consumerName, Metadata: metadata, AckPolicy: jetstream.AckExplicitPolicy, AckWait: *ackTimeout, MaxAckPending: -1,
	})
	if err != nil {
		return nil, fmt.Errorf("create a consumer of stream %q: %w", *streamName, err)
	}
	return consumer, nil
}

func convertMessage(message jetstream.Msg, lastLegacySequence uint64) (api.Op, error) {
	var event struct {
		VideoID string `json:"video_id"`
		Counter string `json:"counter"`
	}
	metadata, err := message.Metadata()
	if err != nil {
		return api.Op{}, err
	}
	if err := json.Unmarshal(message.Data(), &event); err != nil {
		return api.Op{}, api.Errorf(api.CodeInvalidJSON, "%v", err)
	}
	if !utf8.Valid(message.Data()) { // The decoder has replaced the invalid bytes.
		return api.Op{}, api.Errorf(api.CodeInvalidJSON, "the message is not UTF-8")
	}
	if event.VideoID == "" || event.Counter == "" {
		return api.Op{}, api.Errorf(api.CodeMissingKey, "video_id is %.80q and counter is %.80q; both are required", event.VideoID, event.Counter)
	}
	return api.Op{
		Collection: *collection,
		ID:         event.VideoID,
		OpID:       deriveOpID(metadata, lastLegacySequence),
		Increment:  map[string]int64{event.Counter: 1},
	}, nil
}

// resultHandler reports the result of each message to JetStream. It is safe for concurrent use.
type resultHandler struct {
	streams jetstream.JetStream
	settled chan<- jetstream.Msg // The queue of acknowledgeMessages.

	mutex    sync.Mutex // Guards loggedAt.
	loggedAt map[api.Code]time.Time
}

// settleMessage acknowledges a message only once feeddb or the dead-letter stream has it.
func (h *resultHandler) settleMessage(message jetstream.Msg, cause error) {
	switch client.GetCode(cause) {
	case api.CodeInvalidJSON, api.CodeMissingKey, api.CodeInvalidValue, api.CodeLimitExceeded, api.CodeOpIDExpired:
		if failure, ok := errors.AsType[*client.OpError](cause); ok && failure.Outcome != api.OutcomeRefused {
			break // An earlier attempt may have counted, and the next delivery may be acknowledged.
		}
		h.logFailure("goes to the dead-letter stream", message, cause)
		cause = h.publishDeadLetter(message, cause)
	}
	if cause == nil {
		h.settled <- message
		return
	}
	h.logFailure("will be delivered again", message, cause)
	if metadata, err := message.Metadata(); err == nil {
		_ = message.NakWithDelay(min(time.Duration(metadata.NumDelivered)*time.Second, *ackTimeout))
	}
}

// publishDeadLetter stores a copy of message, with cause in a header.
func (h *resultHandler) publishDeadLetter(message jetstream.Msg, cause error) error {
	ctx, cancel := context.WithTimeout(context.Background(), deadLetterTimeout)
	defer cancel()
	name := *streamName + "_rejected"
	_, err := h.streams.CreateStream(ctx, jetstream.StreamConfig{Name: name})
	if err == nil || errors.Is(err, jetstream.ErrStreamNameAlreadyInUse) {
		// A message near the server's max_payload has room for fewer headers.
		for _, header := range []nats.Header{describeRejection(message, cause), {"Feeddb-Error": {string(client.GetCode(cause))}}, nil} {
			if _, err = h.streams.PublishMsg(ctx, &nats.Msg{Subject: name, Data: message.Data(), Header: header}); !errors.Is(err, nats.ErrMaxPayload) {
				break
			}
		}
	}
	if err != nil {
		return fmt.Errorf("publish to stream %q: %w", name, err)
	}
	return nil
}

// describeRejection returns the headers of a dead letter. Its outcome is unknown if an earlier delivery may have counted.
func describeRejection(message jetstream.Msg, cause error) nats.Header {
	outcome := api.OutcomeRefused
	if _, wasSent := errors.AsType[*client.OpError](cause); wasSent {
		if metadata, err := message.Metadata(); err != nil || metadata.NumDelivered > 1 {
			outcome = api.OutcomeUnknown
		}
	}
	refusal, _ := errors.AsType[*api.Error](cause)
	return nats.Header{"Feeddb-Error": {fmt.Sprintf("%.500s", refusal.Error())}, "Feeddb-Outcome": {string(outcome)}}
}

func (h *resultHandler) logFailure(action string, message jetstream.Msg, cause error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if code := client.GetCode(cause); time.Since(h.loggedAt[code]) >= logInterval {
		h.loggedAt[code] = time.Now()
		log.Printf("message %.200q %s (logged once in %v for this cause): %v", message.Data(), action, logInterval, cause)
	}
}
