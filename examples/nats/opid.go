package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/feeddb/feeddb/client"
	"github.com/nats-io/nats.go/jetstream"
)

// legacySequenceKey names, in the consumer's metadata, the last sequence that was delivered to a version before 0.3.0.
const legacySequenceKey = "feeddb_last_legacy_sequence"

// deriveOpID puts the nanoseconds into the key, since streams of several servers can share a name, a sequence and a millisecond.
// A message that an earlier version may have sent keeps the id that it had there.
func deriveOpID(metadata *jetstream.MsgMetadata, lastLegacySequence uint64) string {
	key := fmt.Sprintf("%s/%d", metadata.Stream, metadata.Sequence.Stream)
	if metadata.Sequence.Stream > lastLegacySequence {
		key += fmt.Sprint("/", metadata.Timestamp.UnixNano())
	}
	return client.DeriveOpID(metadata.Timestamp, key)
}

// buildConsumerMetadata keeps the value of legacySequenceKey, or takes it from the deliveries so far.
func buildConsumerMetadata(ctx context.Context, stream jetstream.Stream) (map[string]string, error) {
	sequence := "0"
	if consumer, err := stream.Consumer(ctx, consumerName); err == nil {
		if sequence = consumer.CachedInfo().Config.Metadata[legacySequenceKey]; sequence == "" {
			sequence = fmt.Sprint(consumer.CachedInfo().Delivered.Stream)
		}
	} else if !errors.Is(err, jetstream.ErrConsumerNotFound) {
		return nil, fmt.Errorf("look up consumer %q: %w", consumerName, err)
	}
	return map[string]string{legacySequenceKey: sequence}, nil
}

func getLastLegacySequence(consumer jetstream.Consumer) uint64 {
	sequence, err := strconv.ParseUint(consumer.CachedInfo().Config.Metadata[legacySequenceKey], 10, 64)
	if err != nil {
		return math.MaxUint64 // NATS before 2.10 stores no metadata.
	}
	return sequence
}
