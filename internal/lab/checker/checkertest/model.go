// Package checkertest provides an in-memory database for testing the checker and the benchmark.
package checkertest

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// ShardCount is the model's shard count.
const ShardCount = 16

type item struct {
	workload.Item
	id         string
	increments workload.Counters
	revision   workload.Revision
	deleted    bool
}

// Model answers queries by sorting all items. It ignores time windows, MinViews and Page.
// It is safe for concurrent use.
type Model struct {
	workload *workload.Workload

	mutex             sync.Mutex
	items             map[uint32]*item
	applied           map[[16]byte]bool
	follows, excluded map[[2]uint32]bool // By viewer and element.
}

// NewModel returns an empty model.
func NewModel(generator *workload.Workload) *Model {
	return &Model{workload: generator, items: map[uint32]*item{}, applied: map[[16]byte]bool{}, follows: map[[2]uint32]bool{}, excluded: map[[2]uint32]bool{}}
}

// ApplyOps applies ops, and each increment once.
func (m *Model) ApplyOps(ops []workload.Op) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, op := range ops {
		switch element := [2]uint32{op.Entity, op.Element}; {
		case op.Kind.IsIncrement() && !m.applied[op.ID]:
			m.applied[op.ID] = true
			m.items[op.Entity].increments[op.Kind] += int64(op.Amount)
		case op.Kind == workload.OpUpload && m.items[op.Entity] == nil:
			m.items[op.Entity] = &item{Item: m.workload.Item(op.Entity), id: workload.FormatID(workload.ItemPrefix, op.Entity)}
		case op.Kind == workload.OpEdit:
			m.items[op.Entity].revision = workload.Edited
		case op.Kind == workload.OpDelete:
			m.items[op.Entity].deleted = true
		case op.Kind == workload.OpAddSeen || op.Kind == workload.OpAddHidden:
			m.excluded[element] = true
		case op.Kind == workload.OpFollow || op.Kind == workload.OpUnfollow:
			m.follows[element] = op.Kind == workload.OpFollow
		case op.Kind == workload.OpCreateViewer:
			for _, creator := range op.Lists.Follows {
				m.follows[[2]uint32{op.Entity, creator}] = true
			}
			for _, index := range slices.Concat(op.Lists.Hidden, op.Lists.Seen) {
				m.excluded[[2]uint32{op.Entity, index}] = true
			}
		}
	}
}

// RunQuery returns the exact answer.
func (m *Model) RunQuery(query *workload.Query) *checker.Answer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var hits []checker.Hit
	for index, stored := range m.items {
		if m.matchesQuery(query, index, stored) {
			hits = append(hits, m.buildHit(query, index, stored))
		}
	}
	slices.SortFunc(hits, func(a, b checker.Hit) int {
		if a.Score != b.Score {
			return cmp.Compare(b.Score, a.Score)
		}
		return cmp.Compare(m.items[a.Item].id, m.items[b.Item].id)
	})
	creatorCounts, sourceCounts := map[uint32]int{}, map[workload.Source]int{}
	hits = slices.DeleteFunc(hits, func(hit checker.Hit) bool {
		if creatorCounts[hit.Creator] == workload.MaxCreatorHits || sourceCounts[hit.Source] == workload.ForYouSources[hit.Source].MaxHits {
			return query.Mix != workload.MixNone
		}
		creatorCounts[hit.Creator]++
		sourceCounts[hit.Source]++
		return false
	})
	return &checker.Answer{Hits: hits[:min(len(hits), query.Limit)]}
}

func (m *Model) matchesQuery(query *workload.Query, index uint32, stored *item) bool {
	matches := stored.Language == query.Language
	switch query.Kind {
	case workload.QueryLookup:
		_, matches = slices.BinarySearch(query.Items, index)
	case workload.QueryFollowing:
		matches = m.follows[[2]uint32{query.Viewer, stored.Creator}]
	case workload.QueryCreator:
		matches = stored.Creator == query.Creator
	case workload.QueryHashtag:
		hashtags := m.workload.Hashtags(index)
		matches = hashtags.Contains(query.Hashtag)
	}
	if matches && query.HasAudience {
		audience := m.workload.ItemAudience(index)
		matches = audience.Country == query.Audience.Country && audience.AgeRating <= query.Audience.AgeRating
	}
	isExcluded := query.HasViewer && m.excluded[[2]uint32{query.Viewer, index}]
	if !matches || stored.deleted || isExcluded {
		return false
	}
	if query.Kind == workload.QuerySearch {
		_, matches = query.ComputeTextBonus(new(m.workload.Caption(index, stored.revision)))
	}
	return matches
}

func (m *Model) buildHit(query *workload.Query, index uint32, stored *item) checker.Hit {
	hit := checker.Hit{Item: index, Creator: stored.Creator, Shard: int(xxhash.Sum64String(stored.id) % ShardCount)}
	for counter, initial := range m.workload.InitialCounters(index) {
		hit.Counters[counter] = initial + stored.increments[counter]
	}
	if query.Profile != nil {
		hit.Score = query.Profile.ComputeBaseScore(hit.Counters, stored.CreatedAtMs)
	} else {
		hit.Score = math.Log2(1+float64(max(0, hit.Counters[0]+10*hit.Counters[1]-30*hit.Counters[2]))) + float64(stored.CreatedAtMs)/86_400_000
	}
	switch query.Kind {
	case workload.QuerySearch:
		caption := m.workload.Caption(index, stored.revision)
		hit.Caption = workload.AppendCaption(nil, stored.Language, caption.Values())
		bonus, _ := query.ComputeTextBonus(&caption)
		hit.Score += bonus
	case workload.QueryFeed:
		boost, topics := float64(workload.CatchAllBoost-query.CatchAllPenalty), m.workload.Topics(index, stored.revision)
		for position, topic := range query.Topics.Values() {
			if topics.Contains(topic) {
				boost = max(boost, query.Boosts[position])
			}
		}
		if query.HasViewer && !query.IgnoresFollows && m.follows[[2]uint32{query.Viewer, stored.Creator}] {
			boost = max(boost, workload.FollowBoost)
		}
		if query.Mix != workload.MixNone {
			hit.Source, boost = query.FindSource(boost == workload.FollowBoost, topics.Values())
		}
		if isFollowed := boost == workload.FollowBoost; query.Weights != nil {
			boost = query.Weights.ComputeGain(topics.Values())
			if isFollowed {
				boost += workload.FollowBoost
			}
		}
		hit.Score += boost
	}
	return hit
}
