package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/sink"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	headerSource    = "Feeddb-Source"    // TOPIC/PARTITION/OFFSET of the original.
	headerTruncated = "Feeddb-Truncated" // The size in bytes of the original's value, if the copy is incomplete.

	maxMessageBytesKey     = "max.message.bytes"
	defaultMaxMessageBytes = 1_000_000
	// addedHeaderBytes is room for the headers that a copy adds.
	addedHeaderBytes = 8 << 10
	// truncatedBytes bounds the key and the value of a copy that is too large for the topic.
	truncatedBytes = 256
)

// rejectedTopic stores the messages that cannot be applied.
type rejectedTopic struct {
	*consumer
	admin             *kgo.Client
	producer          *kgo.Client
	replicationFactor int16 // That of the source.
}

// openRejectedTopic creates the topic before any message needs it, so that a missing permission shows at the start.
func (c *consumer) openRejectedTopic(ctx context.Context, admin *kgo.Client, source kmsg.MetadataResponseTopic) (*rejectedTopic, error) {
	topic := &rejectedTopic{consumer: c, admin: admin, replicationFactor: 1}
	for _, partition := range source.Partitions {
		topic.replicationFactor = max(topic.replicationFactor, int16(len(partition.Replicas)))
	}
	if err := topic.ensureExists(ctx); err != nil {
		return nil, err
	}
	maxBytes := min(max(fetchMaxMessageBytes(ctx, admin, c.RejectedTopic), 512), 64<<20) // The client's own bounds.
	var err error
	// A crash can store a copy twice anyway, and an idempotent producer cannot abandon a request.
	topic.producer, err = c.newClient(kgo.DefaultProduceTopic(c.RejectedTopic), kgo.DisableIdempotentWrite(), kgo.RequiredAcks(kgo.AllISRAcks()),
		kgo.ProducerBatchMaxBytes(int32(maxBytes)))
	return topic, err
}

func (t *rejectedTopic) ensureExists(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if _, err := describeTopic(ctx, t.admin, t.RejectedTopic); !errors.Is(err, kerr.UnknownTopicOrPartition) {
		return err
	}
	maxBytes := strconv.Itoa(min(fetchMaxMessageBytes(ctx, t.admin, t.Topic)+addedHeaderBytes, math.MaxInt32))
	settings := map[string]*string{maxMessageBytesKey: &maxBytes, "retention.ms": new("-1"), "cleanup.policy": new("delete")}
	if _, err := kadm.NewClient(t.admin).CreateTopic(ctx, 1, t.replicationFactor, settings, t.RejectedTopic); err != nil && !errors.Is(err, kerr.TopicAlreadyExists) {
		return fmt.Errorf("create the topic %q for rejected messages (or create it yourself, or pass --rejected-topic): %w", t.RejectedTopic, err)
	}
	return nil
}

// fetchMaxMessageBytes returns a default if the topic's settings cannot be read, which needs a permission of its own.
func fetchMaxMessageBytes(ctx context.Context, admin *kgo.Client, topic string) int {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	resources, _ := kadm.NewClient(admin).DescribeTopicConfigs(ctx, topic)
	for _, resource := range resources {
		for _, setting := range resource.Configs {
			if maxBytes, err := strconv.Atoi(setting.MaybeValue()); err == nil && setting.Key == maxMessageBytesKey {
				return maxBytes
			}
		}
	}
	return defaultMaxMessageBytes
}

// copyRejectedRecord returns the record for the topic of rejected messages. Its last three headers are the sink's.
// It has the current time, or the topic's retention could delete a message that was too old at once.
func copyRejectedRecord(original *kgo.Record, rejection *sink.Rejection) *kgo.Record {
	headers := slices.DeleteFunc(slices.Clone(original.Headers), func(header kgo.RecordHeader) bool {
		return slices.Contains([]string{sink.HeaderError, sink.HeaderOutcome, headerSource, headerTruncated}, header.Key)
	})
	return &kgo.Record{Key: original.Key, Value: original.Value, Headers: append(headers,
		kgo.RecordHeader{Key: sink.HeaderError, Value: []byte(rejection.FormatError())},
		kgo.RecordHeader{Key: sink.HeaderOutcome, Value: []byte(rejection.Outcome)},
		kgo.RecordHeader{Key: headerSource, Value: fmt.Appendf(nil, "%s/%d/%d", original.Topic, original.Partition, original.Offset)})}
}

// truncateRecord shortens a result of copyRejectedRecord. Its headerSource still leads to the whole message.
func truncateRecord(record *kgo.Record) *kgo.Record {
	size := kgo.RecordHeader{Key: headerTruncated, Value: []byte(strconv.Itoa(len(record.Value)))}
	return &kgo.Record{
		Key: record.Key[:min(len(record.Key), truncatedBytes)], Value: record.Value[:min(len(record.Value), truncatedBytes)],
		Headers: append([]kgo.RecordHeader{size}, record.Headers[len(record.Headers)-3:]...),
	}
}

// storeRecords returns nil once the brokers have acknowledged every record.
func (t *rejectedTopic) storeRecords(ctx context.Context, records []*kgo.Record) error {
	for len(records) > 0 {
		var err error
		if records, err = t.produceRecords(ctx, records); err == nil {
			continue
		}
		err = fmt.Errorf("write to topic %q: %w", t.RejectedTopic, errors.Join(err, t.ensureExists(ctx)))
		if isFatal(err) {
			return err
		}
		t.log.LogFailure("waiting to store rejected messages", err)
		t.producer.PurgeTopicsFromClient(t.RejectedTopic) // The client refuses a topic that was recreated.
		if !concurrency.Sleep(ctx, retryDelay) {
			return err
		}
	}
	return nil
}

// produceRecords returns the records that need another attempt, and an error unless truncation has removed the cause.
func (t *rejectedTopic) produceRecords(ctx context.Context, records []*kgo.Record) (unstored []*kgo.Record, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results := t.producer.ProduceSync(ctx, records...)
	failed := slices.DeleteFunc(results, func(result kgo.ProduceResult) bool { return result.Err == nil })
	for _, result := range failed {
		record := &kgo.Record{Key: result.Record.Key, Value: result.Record.Value, Headers: result.Record.Headers} // Without the expired context.
		if !errors.Is(result.Err, kerr.MessageTooLarge) {
			unstored, err = append(unstored, record), result.Err
		} else if len(records) > 1 { // The broker refuses a batch as a whole, so only a record that fails alone is too large.
			remaining, cause := t.produceRecords(ctx, []*kgo.Record{record})
			unstored, err = append(unstored, remaining...), cmp.Or(cause, err)
		} else if record.Headers[0].Key == headerTruncated {
			unstored, err = append(unstored, record), result.Err
		} else {
			unstored = append(unstored, truncateRecord(record))
		}
	}
	return unstored, err
}
