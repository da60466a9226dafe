// Command nats counts engagement signals from a NATS JetStream stream in feeddb.
//
// JetStream delivers a message again if the consumer dies before acknowledging it. The op id is derived
// from the message's stored time and sequence number, so the counters stay exact through any replay
// within feeddb's retry window. A message looks like {"video_id": "v1", "counter": "views"}.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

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
	connection, err := nats.Connect(*natsURL)
	if err != nil {
		return err
	}
	defer connection.Close()
	messages, err := subscribeToStream(ctx, connection)
	if err != nil {
		return err
	}
	defer messages.Stop()
	writer := database.NewWriter(ctx, client.WriterOptions{})
	for {
		message, err := messages.Next(jetstream.NextContext(ctx))
		if err != nil {
			return errors.Join(err, writer.Close())
		}
		op, err := convertMessage(message)
		if err == nil {
			err = writer.AddFunc(op, func(err error) { settleMessage(message, err) })
		}
		if err != nil {
			discardMessage(message, err)
		}
	}
}

func subscribeToStream(ctx context.Context, connection *nats.Conn) (jetstream.MessagesContext, error) {
	streams, err := jetstream.New(connection)
	if err != nil {
		return nil, err
	}
	consumer, err := streams.CreateOrUpdateConsumer(ctx, *streamName, jetstream.ConsumerConfig{
		Durable: "feeddb", AckPolicy: jetstream.AckExplicitPolicy, AckWait: *ackTimeout, MaxAckPending: 10_000,
	})
	if err != nil {
		return nil, fmt.Errorf("create a consumer of stream %q: %w", *streamName, err)
	}
	return consumer.Messages()
}

func convertMessage(message jetstream.Msg) (api.Op, error) {
	var event struct {
		VideoID string `json:"video_id"`
		Counter string `json:"counter"`
	}
	metadata, err := message.Metadata()
	if err = errors.Join(err, json.Unmarshal(message.Data(), &event)); err != nil {
		return api.Op{}, err
	}
	return api.Op{
		Collection: *collection,
		ID:         event.VideoID,
		OpID:       client.DeriveOpID(metadata.Timestamp, fmt.Sprintf("%s/%d", metadata.Stream, metadata.Sequence.Stream)),
		Increment:  map[string]int64{event.Counter: 1},
	}, nil
}

// settleMessage acknowledges a message only once feeddb has acknowledged its op.
// A lost acknowledgement is harmless: the message is delivered again and counts once.
func settleMessage(message jetstream.Msg, writeError error) {
	switch {
	case writeError == nil:
		_ = message.Ack()
	case client.GetCode(writeError).HTTPStatus() == http.StatusBadRequest:
		discardMessage(message, writeError)
	default:
		log.Printf("message %.200q will be delivered again: %v", message.Data(), writeError)
	}
}

func discardMessage(message jetstream.Msg, cause error) {
	log.Printf("discarding the invalid message %.200q: %v", message.Data(), cause)
	_ = message.Term()
}
