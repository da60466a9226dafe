package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/sink"
	"github.com/google/uuid"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// shutdownTimeout is how long the polled messages may take once the process is stopping.
	shutdownTimeout = 10 * time.Second
	monitorInterval = 2 * time.Second
	// partitionDiscoveryInterval is how long the messages of an added partition may wait. The client's default is 5 minutes.
	partitionDiscoveryInterval = 10 * time.Second
	// maxFetchBytes also applies to one partition, so that a topic with a single one fills a poll.
	maxFetchBytes = 16 << 20
)

var errTopicRecreated = errors.New("the topic was deleted and created again")

// session consumes one incarnation of the topic, which its id identifies.
//
// Each step polls messages, applies them, stores the rejected ones, and only then commits their offsets. So a committed offset
// never passes a message that is in neither place, and whoever resumes from it repeats at most the unfinished steps, which
// sink.Applier makes harmless. A rebalance waits for the end of a step. A process that exceeds the group's timeouts
// loses its partitions in the middle of one; its late writes are repetitions too, and the broker refuses its commit.
type session struct {
	*consumer
	topicID    uuid.UUID // Zero for a broker before Kafka 2.8.
	group      *kgo.Client
	rejected   *rejectedTopic
	checkpoint checkpointer
}

// runSession returns when ctx ends, the topic is recreated, or a failure requires new clients.
func (c *consumer) runSession(ctx context.Context) error {
	admin, err := c.newClient(kgo.RetryTimeout(requestTimeout / 5)) // A request then fails with its cause, not with its deadline.
	if err != nil {
		return err
	}
	defer admin.Close()
	topic, err := describeTopic(ctx, admin, c.Topic)
	if err != nil {
		return err
	}
	s := &session{consumer: c, topicID: topic.TopicID, checkpoint: checkpointer{database: c.Database, topicID: topic.TopicID}}
	if s.rejected, err = c.openRejectedTopic(ctx, admin, topic); err != nil {
		return err
	}
	defer s.rejected.producer.Close()
	groupContext, abortGroup := context.WithCancel(context.WithoutCancel(ctx))
	defer abortGroup()
	s.group, err = c.newClient(kgo.WithContext(groupContext), kgo.ConsumeTopics(c.Topic), kgo.ConsumerGroup(c.Group),
		kgo.SessionTimeout(c.SessionTimeout), kgo.HeartbeatInterval(min(c.SessionTimeout/4, 3*time.Second)),
		kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(),
		kgo.FetchMaxBytes(maxFetchBytes), kgo.FetchMaxPartitionBytes(maxFetchBytes), kgo.FetchMaxWait(time.Second), kgo.MetadataMaxAge(partitionDiscoveryInterval),
		kgo.OnOffsetsFetched(s.checkpoint.readCommits), kgo.AdjustFetchOffsetsFn(s.checkpoint.resetForeignOffsets))
	if err != nil {
		return err
	}
	defer func() {
		defer time.AfterFunc(shutdownTimeout/2, abortGroup).Stop() // Leaving the group retries while the brokers are down.
		s.group.CloseAllowingRebalance()
	}()
	c.metrics.lag.Reset() // A new topic may have fewer partitions.
	c.Logger.Info("consuming", "topic", c.Topic, "topic_id", s.topicID, "group", c.Group, "rejected_topic", c.RejectedTopic)

	working, abortWork := context.WithCancel(context.WithoutCancel(ctx))
	defer abortWork()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(shutdownTimeout, abortWork) })()
	polling, stopPolling := context.WithCancelCause(ctx)
	var monitoring sync.WaitGroup
	monitoring.Go(func() { stopPolling(s.monitorTopic(polling, admin)) })
	defer monitoring.Wait()
	defer stopPolling(nil)
	return s.consumeTopic(polling, working)
}

// consumeTopic runs steps until polling ends. The last step may finish, so that no other process repeats it.
// It has no time limit unless the process is stopping: the polled messages of a deleted topic exist nowhere else.
func (s *session) consumeTopic(polling, working context.Context) error {
	for polling.Err() == nil {
		if err := s.runStep(polling, working); err != nil {
			return err
		}
		s.group.AllowRebalance()
	}
	return context.Cause(polling)
}

func (s *session) runStep(polling, working context.Context) error {
	polling, cancel := context.WithTimeout(polling, monitorInterval) // An idle step repeats a failed commit.
	defer cancel()
	records, pollError := s.pollRecords(polling)
	if err := s.applyRecords(working, records); err != nil {
		return err
	}
	if errors.Is(pollError, errTopicRecreated) {
		return pollError // The client has counted the new topic's records as polled, so a commit would skip them.
	}
	if err := s.checkpoint.commitOffsets(working, s.group); isFatal(err) {
		return err
	} else if err != nil {
		s.log.LogFailure("offsets are not committed yet", err)
	}
	return pollError
}

// pollRecords returns the records to apply, and an error if the session must end after them.
func (s *session) pollRecords(ctx context.Context) (records []*kgo.Record, err error) {
	fetches := s.group.PollRecords(ctx, sink.MaxMessageCount)
	for _, fetch := range fetches {
		for _, topic := range fetch.Topics {
			if topic.TopicID != uuid.Nil && topic.TopicID != s.topicID {
				return nil, errTopicRecreated
			}
		}
	}
	fetches.EachError(func(_ string, partition int32, cause error) {
		switch {
		case errors.Is(cause, ctx.Err()):
		case isFatal(cause), errors.Is(cause, kerr.UnknownTopicID):
			err = fmt.Errorf("read topic %q: %w", s.Topic, cause)
		default:
			s.log.LogFailure("a fetch failed", cause, "partition", partition)
		}
	})
	return slices.DeleteFunc(fetches.Records(), func(record *kgo.Record) bool { return record.Attrs.IsControl() }), err
}

// applyRecords returns nil once feeddb or the topic of rejected messages has acknowledged each record.
func (s *session) applyRecords(ctx context.Context, records []*kgo.Record) error {
	if len(records) == 0 {
		return nil
	}
	messages, oldestTime := make([]sink.Message, len(records)), time.Now()
	keyPrefix := fmt.Sprintf("kafka/%s/%s/", s.Topic, s.topicID)
	for index, record := range records {
		key := keyPrefix + strconv.Itoa(int(record.Partition)) + "/" + strconv.FormatInt(record.Offset, 10)
		messages[index] = sink.Message{Time: record.Timestamp, Key: key, Data: record.Value}
		if record.Timestamp.Before(oldestTime) {
			oldestTime = record.Timestamp
		}
	}
	s.metrics.oldestPendingTime.Store(&oldestTime)
	defer s.metrics.oldestPendingTime.Store(nil)
	if err := s.applier.Apply(ctx, messages); err != nil {
		return fatalError{fmt.Errorf("write to feeddb: %w", err)}
	}
	var copies []*kgo.Record
	for index, record := range records {
		if rejection := messages[index].Rejection; rejection != nil {
			s.log.LogFailure("a message is rejected", rejection.Cause, "partition", record.Partition, "offset", record.Offset, "rejected_topic", s.RejectedTopic)
			s.metrics.rejected.WithLabelValues(string(rejection.Cause.Code)).Inc()
			copies = append(copies, copyRejectedRecord(record, rejection))
		}
	}
	s.metrics.applied.Add(float64(len(records) - len(copies)))
	return s.rejected.storeRecords(ctx, copies)
}

// monitorTopic updates the lag, and returns when the topic has another id. A step that waits for feeddb would notice neither.
func (s *session) monitorTopic(ctx context.Context, admin *kgo.Client) error {
	for {
		topic, err := describeTopic(ctx, admin, s.Topic)
		if err == nil && topic.TopicID != s.topicID {
			return errTopicRecreated
		}
		if err == nil {
			err = s.updateLag(ctx, admin)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if s.metrics.kafkaUp.Set(1); err != nil {
			s.metrics.kafkaUp.Set(0)
			s.log.LogFailure("waiting for Kafka", addConnectionHint(err))
		}
		concurrency.Sleep(ctx, monitorInterval)
	}
}
