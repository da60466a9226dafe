// Command nats counts engagement signals from a NATS JetStream stream in feeddb.
//
// JetStream delivers a message again if the consumer dies before acknowledging it. The op id is derived
// from the message's stored time and sequence number, so the counters stay exact through any replay
// within feeddb's retry window. A message looks like {"video_id": "v1", "counter": "views"}.
//
// No message is discarded. One that feeddb may accept later, as after a schema change, is delivered again.
// One that it can never accept is moved to the dead-letter stream STREAM_rejected.
// The consumer waits through an outage of NATS or of feeddb.
package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/sink"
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
	reconnectDelay    = time.Second
)

// pullExpiry is twice the interval of the server's heartbeats, and the silence after which the consumer reconnects. Tests shorten it.
var pullExpiry = jetstream.DefaultExpires

var failureLog = sink.NewFailureLog(slog.Default())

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
	for {
		err := runSession(ctx, database)
		if ctx.Err() != nil || isPermanent(err) {
			return err
		}
		failureLog.LogFailure("waiting for NATS", err)
		concurrency.Sleep(ctx, reconnectDelay)
	}
}

// isPermanent reports whether err is caused by the flags or by a deletion. Anything else may be an outage.
func isPermanent(err error) bool {
	if refusal, ok := errors.AsType[*jetstream.APIError](err); ok {
		return refusal.Code < http.StatusInternalServerError && refusal.Code != http.StatusRequestTimeout
	}
	_, isInvalidURL := errors.AsType[*url.Error](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isInvalidURL || isUntrusted || slices.ContainsFunc([]error{errStreamRecreated, jetstream.ErrConsumerDeleted, jetstream.ErrInvalidStreamName, nats.ErrAuthorization},
		func(permanent error) bool { return errors.Is(err, permanent) })
}

// runSession consumes over one connection. To NATS, the next session is like a restart of the process.
func runSession(ctx context.Context, database *client.Client) error {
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
	messages, err := consumer.Messages(jetstream.PullExpiry(pullExpiry), jetstream.PullHeartbeat(pullExpiry/2))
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
	writer := database.NewWriter(ctx, client.WriterOptions{Visibility: api.VisibilityEventual, BatchSize: 5000})
	results := &resultHandler{streams: streams, settled: settled, replicaCount: stream.CachedInfo().Config.Replicas}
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
	// replicaCount is that of the source. A dead letter is the only copy of its message, so it needs as many.
	replicaCount int
}

// settleMessage acknowledges a message only once feeddb or the dead-letter stream has it.
func (h *resultHandler) settleMessage(message jetstream.Msg, cause error) {
	// If an earlier attempt may have counted, the next delivery may be acknowledged.
	if sink.ClassifyFailure(cause) == sink.Reject && !sink.MayBeApplied(cause) {
		failureLog.LogFailure("a message goes to the dead-letter stream", cause, "message", fmt.Sprintf("%.200s", message.Data()))
		cause = h.publishDeadLetter(message, cause)
	}
	if cause == nil {
		h.settled <- message
		return
	}
	failureLog.LogFailure("a message will be delivered again", cause, "message", fmt.Sprintf("%.200s", message.Data()))
	if metadata, err := message.Metadata(); err == nil {
		_ = message.NakWithDelay(min(time.Duration(metadata.NumDelivered)*time.Second, *ackTimeout))
	}
}

// publishDeadLetter stores a copy of message, with cause in a header.
func (h *resultHandler) publishDeadLetter(message jetstream.Msg, cause error) error {
	ctx, cancel := context.WithTimeout(context.Background(), deadLetterTimeout)
	defer cancel()
	name := *streamName + "_rejected"
	err := h.ensureDeadLetterStream(ctx, name)
	if err == nil {
		// A message near the server's max_payload has room for fewer headers.
		for _, header := range []nats.Header{describeRejection(message, cause), {sink.HeaderError: {string(client.GetCode(cause))}}, nil} {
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

// ensureDeadLetterStream creates the stream, or adds the replicas that it lacks. Its other settings are the operator's.
func (h *resultHandler) ensureDeadLetterStream(ctx context.Context, name string) error {
	stream, err := h.streams.Stream(ctx, name)
	if errors.Is(err, jetstream.ErrStreamNotFound) {
		_, err = h.streams.CreateStream(ctx, jetstream.StreamConfig{Name: name, Replicas: h.replicaCount})
	} else if err == nil && stream.CachedInfo().Config.Replicas < h.replicaCount {
		config := stream.CachedInfo().Config
		config.Replicas = h.replicaCount
		_, err = h.streams.UpdateStream(ctx, config)
	}
	return err
}

// describeRejection returns the headers of a dead letter. Its outcome is unknown if an earlier delivery may have counted.
func describeRejection(message jetstream.Msg, cause error) nats.Header {
	_, wasSent := errors.AsType[*client.OpError](cause)
	metadata, err := message.Metadata()
	rejection := sink.NewRejection(cause, wasSent && (err != nil || metadata.NumDelivered > 1))
	return nats.Header{sink.HeaderError: {rejection.FormatError()}, sink.HeaderOutcome: {string(rejection.Outcome)}}
}
