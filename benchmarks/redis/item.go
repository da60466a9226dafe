package main

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// packedItem is an item as one Redis string, so that one MGET reads a whole page. write.lua gives the layout.
type packedItem []byte

const (
	timeScoreOffset = 24
	creatorOffset   = 32
	deletedOffset   = 37
	topicsOffset    = 38
)

func appendCounters(buffer []byte, counters workload.Counters) []byte {
	for _, counter := range counters {
		buffer = codec.AppendFloat64(buffer, float64(counter))
	}
	return buffer
}

func appendTopics(buffer []byte, topics workload.Terms) []byte {
	for _, topic := range topics.Values() {
		buffer = binary.LittleEndian.AppendUint16(buffer, topic)
	}
	return buffer
}

func appendIndexes(buffer []byte, indexes ...uint32) []byte {
	for _, index := range indexes {
		buffer = binary.LittleEndian.AppendUint32(buffer, index)
	}
	return buffer
}

func packItem(generator *workload.Workload, index uint32) packedItem {
	item := generator.Item(index)
	buffer := codec.AppendFloat64(appendCounters(nil, generator.InitialCounters(index)), workload.ComputeTimeScore(item.CreatedAtMs))
	buffer = append(appendIndexes(buffer, item.Creator), item.Language, 0)
	return appendTopics(buffer, generator.Topics(index, workload.Original))
}

func (p packedItem) isVisible() bool { return p != nil && p[deletedOffset] == 0 }

func (p packedItem) readFloat(offset int) float64 {
	return math.Float64frombits(binary.LittleEndian.Uint64(p[offset:]))
}

// convertToHit returns the item with its base score.
func (p packedItem) convertToHit(index uint32) checker.Hit {
	hit := checker.Hit{Item: index, Creator: binary.LittleEndian.Uint32(p[creatorOffset:])}
	for counter := range hit.Counters {
		hit.Counters[counter] = int64(p.readFloat(8 * counter))
	}
	hit.Score = workload.ComputeBaseScore(hit.Counters, 0) + p.readFloat(timeScoreOffset)
	return hit
}

// findTopicBoost returns the highest boost among the item's topics, or the catch-all boost.
func (p packedItem) findTopicBoost(interests *workload.Interests) float64 {
	boost := float64(workload.CatchAllBoost)
	for offset := topicsOffset; offset < len(p); offset += 2 {
		if position := slices.Index(interests.Topics.Values(), binary.LittleEndian.Uint16(p[offset:])); position >= 0 {
			boost = max(boost, interests.Boosts[position])
		}
	}
	return boost
}

func formatKey[T uint8 | uint16 | uint32](prefix string, index T) string {
	return prefix + strconv.Itoa(int(index))
}
