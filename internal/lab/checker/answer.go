package checker

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// Hit is one result of a query.
type Hit struct {
	Item       uint32
	Creator    uint32
	Shard      int
	Score      float64
	Counters   workload.Counters
	Caption    []byte // Set for a search. It may alias the decoded body.
	Source     workload.Source
	IsExplored bool
}

// Answer is the response to a query.
type Answer struct {
	Hits                            []Hit
	Degraded                        bool
	ViewerMissing                   bool
	IsApproximate, IsSimilarityUsed bool
	MissingShards                   []int
	StaleShards, RemoteShards       []int
	Reasons                         []string
	TookMs, MaxLagMs                float64
	Count                           Count
	NextCursor                      []byte // It may alias the decoded body.
	Explain                         []byte // The JSON of a traced query's calls. It aliases the decoded body.
}

// Reset empties the answer and keeps its buffers.
func (a *Answer) Reset() {
	*a = Answer{Hits: a.Hits[:0], MissingShards: a.MissingShards[:0], StaleShards: a.StaleShards[:0], RemoteShards: a.RemoteShards[:0], Reasons: a.Reasons[:0]}
}

// containsSorted is a binary search without unpredictable branches.
func containsSorted[Value int | uint32](sorted []Value, value Value) bool {
	low := 0
	for count := len(sorted); count > 1; count -= count / 2 {
		low += count / 2 &^ ((int(value) - int(sorted[low+count/2])) >> 63)
	}
	return len(sorted) > 0 && sorted[low] == value
}

// isCurrent reports whether the answer claims to hold every settled write of the shard.
func (a *Answer) isCurrent(shard int) bool {
	return !a.Degraded || !containsSorted(a.MissingShards, shard) && !containsSorted(a.StaleShards, shard)
}

func (h *History) computeShard(prefix byte, index uint32) int {
	if h.ShardCount == 0 {
		return 0
	}
	var buffer [16]byte
	return int(xxhash.Sum64(workload.AppendID(buffer[:0], prefix, index)) % uint64(h.ShardCount))
}

// checkCoverage verifies the fields that say what an answer lacks.
func (h *History) checkCoverage(query *workload.Query, answer *Answer) error {
	if answer.Degraded != (len(answer.MissingShards)+len(answer.StaleShards) > 0) {
		return fmt.Errorf("degraded is %t with missing_shards %v and stale_shards %v", answer.Degraded, answer.MissingShards, answer.StaleShards)
	}
	viewerMissing := answer.Degraded && query.HasViewer && containsSorted(answer.MissingShards, h.computeShard(workload.ViewerPrefix, query.Viewer))
	if answer.ViewerMissing != viewerMissing {
		return fmt.Errorf("viewer_missing is %t, expected %t with missing_shards %v", answer.ViewerMissing, viewerMissing, answer.MissingShards)
	}
	for _, shard := range answer.StaleShards {
		if containsSorted(answer.MissingShards, shard) {
			return fmt.Errorf("shard %d is in both missing_shards and stale_shards", shard)
		}
	}
	return errors.Join(h.checkShardList("missing_shards", answer.MissingShards), h.checkShardList("stale_shards", answer.StaleShards))
}

func (h *History) checkShardList(name string, shards []int) error {
	previous := -1
	for _, shard := range shards {
		if shard <= previous || shard >= h.ShardCount {
			return fmt.Errorf("%s %v is not a sorted list of distinct shards below %d", name, shards, h.ShardCount)
		}
		previous = shard
	}
	return nil
}
