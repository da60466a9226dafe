package kafka

import (
	"context"
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/client"
	"github.com/go-json-experiment/json"
	"github.com/google/uuid"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// checkpoint is the metadata of a committed offset. docs/formats/kafka.md describes it.
type checkpoint struct {
	Version int `json:"feeddb"`
	// TopicID exposes a commit for a deleted topic. Before Kafka 4.2 it can arrive late, and would skip messages of the new one.
	TopicID uuid.UUID `json:"topic_id"`
	// Token orders the writes of the partition's next owner after those before the offset, whatever the clocks of its routers say.
	Token string `json:"token"`
}

const checkpointVersion = 1

// checkpointer writes and reads checkpoints. The Kafka client calls readCommits and then resetForeignOffsets, on one goroutine.
type checkpointer struct {
	database          *client.Client
	topicID           uuid.UUID
	foreignPartitions []int32 // Those of the last readCommits whose offset belongs to another topic id.
}

// commitOffsets commits all that group has polled from the partitions that it still owns.
func (c *checkpointer) commitOffsets(ctx context.Context, group *kgo.Client) error {
	encoded, err := json.Marshal(checkpoint{Version: checkpointVersion, TopicID: c.topicID, Token: c.database.AfterToken()})
	if err != nil {
		return err
	}
	metadata := string(encoded)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err = group.CommitUncommittedOffsets(kgo.PreCommitFnContext(ctx, func(request *kmsg.OffsetCommitRequest) error {
		for _, topic := range request.Topics {
			for index := range topic.Partitions {
				topic.Partitions[index].Metadata = &metadata
			}
		}
		return nil
	}))
	if err != nil {
		return fmt.Errorf("commit offsets: %w", err)
	}
	return nil
}

func (c *checkpointer) readCommits(_ context.Context, _ *kgo.Client, response *kmsg.OffsetFetchResponse) error {
	c.foreignPartitions = nil
	for _, group := range response.Groups {
		for _, topic := range group.Topics {
			for _, partition := range topic.Partitions {
				saved := decodeCheckpoint(partition.Metadata)
				c.database.ObserveToken(saved.Token)
				if saved.isForeign(c.topicID) {
					c.foreignPartitions = append(c.foreignPartitions, partition.Partition)
				}
			}
		}
	}
	return nil
}

// decodeCheckpoint returns the zero value for the metadata of another program, such as one that resets offsets.
func decodeCheckpoint(metadata *string) (saved checkpoint) {
	if metadata == nil || json.Unmarshal([]byte(*metadata), &saved) != nil || saved.Version == 0 {
		return checkpoint{}
	}
	return saved
}

func (c checkpoint) isForeign(topicID uuid.UUID) bool {
	return c.TopicID != uuid.Nil && topicID != uuid.Nil && c.TopicID != topicID
}

func (c *checkpointer) resetForeignOffsets(_ context.Context, offsets map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	for _, partitions := range offsets {
		for partition := range partitions {
			if slices.Contains(c.foreignPartitions, partition) {
				partitions[partition] = kgo.NewOffset().AtStart()
			}
		}
	}
	return offsets, nil
}
