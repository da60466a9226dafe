package main

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"

	"github.com/gomodule/redigo/redis"

	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// The number of items that the first read of a source asks for, and its growth in each further round.
const (
	topicDepth  = 16
	followDepth = 4
	depthFactor = 4
)

// roundingTolerance covers the difference between a score computed in Lua and in Go.
const roundingTolerance = 1e-10

var errPageChanged = errors.New("an item left the page between two round trips")

// source is one sorted set of a feed.
type source struct {
	key   string
	boost float64
	depth int
	bound float64 // No unread item has a higher boosted score.
}

// listFixedSources returns the sources that do not depend on the viewer's sets.
func listFixedSources(query *workload.Query) []source {
	sources := []source{{formatKey("a", query.Language), workload.CatchAllBoost, 1, math.Inf(1)}}
	prefix := formatKey("t", query.Language) + ":"
	for position, topic := range query.Topics.Values() {
		sources = append(sources, source{formatKey(prefix, topic), query.Boosts[position], topicDepth, math.Inf(1)})
	}
	return sources
}

// feedMerge is the threshold algorithm over pipelined reads. threshold is the score of the
// page's last candidate so far. Each round reads, down to threshold, the sources that could still beat it.
type feedMerge struct {
	*connection
	link      redis.Conn
	limit     int
	sources   []source
	threshold float64
	page      []uint32
}

func (c *connection) mergePipelined(link redis.Conn, query *workload.Query) error {
	clear(c.scores)
	merge := feedMerge{connection: c, link: link, limit: query.Limit, sources: listFixedSources(query), threshold: math.Inf(-1)}
	follows, err := merge.readViewerAndTopics(query.Viewer)
	prefix := formatKey("c", query.Language) + ":"
	for _, creator := range follows {
		merge.sources = append(merge.sources, source{formatKey(prefix, uint32(creator)), workload.FollowBoost, followDepth, math.Inf(1)})
	}
	for err == nil && len(merge.sources) > 0 {
		err = errors.Join(merge.sendRound(), merge.receiveRound())
	}
	if err != nil {
		return err
	}
	err = c.readHits(link, merge.page, func(item packedItem, creator uint32) float64 {
		if slices.Contains(follows, int(creator)) {
			return workload.FollowBoost
		}
		return item.findTopicBoost(&query.Interests)
	})
	hasFallen := slices.ContainsFunc(c.hits, func(hit checker.Hit) bool { return hit.Score < merge.threshold-roundingTolerance })
	if err == nil && (hasFallen || len(c.hits) < len(merge.page)) {
		return errPageChanged
	}
	return err
}

// readViewerAndTopics makes the first round trip, and returns the creators that the viewer follows.
func (m *feedMerge) readViewerAndTopics(viewer uint32) ([]int, error) {
	err := errors.Join(m.link.Send("GET", formatKey("x", viewer)), m.link.Send("SMEMBERS", formatKey("f", viewer)), m.sendRound(), m.decodeExcluded(m.link.Receive()))
	follows, followsErr := redis.Ints(m.link.Receive())
	return follows, errors.Join(err, followsErr, m.receiveRound())
}

// sendRound reads each source from its top, because an offset would skip an item that rose between two rounds.
func (m *feedMerge) sendRound() error {
	for _, source := range m.sources {
		if err := m.link.Send("ZREVRANGEBYSCORE", source.key, "+inf", m.threshold-source.boost, "WITHSCORES", "LIMIT", 0, source.depth); err != nil {
			return err
		}
	}
	return m.link.Flush()
}

func (m *feedMerge) receiveRound() error {
	for index := range m.sources {
		if err := m.receiveSource(&m.sources[index]); err != nil {
			return err
		}
	}
	m.selectPage()
	m.sources = slices.DeleteFunc(m.sources, func(s source) bool { return s.bound <= m.threshold })
	return nil
}

func (m *feedMerge) receiveSource(source *source) error {
	reply, err := redis.ByteSlices(m.link.Receive())
	for pair := range slices.Chunk(reply, 2) {
		item, itemErr := strconv.Atoi(string(pair[0]))
		score, scoreErr := strconv.ParseFloat(string(pair[1]), 64)
		if err := cmp.Or(itemErr, scoreErr); err != nil {
			return err
		}
		source.bound = score + source.boost
		if !m.excluded[uint32(item)] {
			m.scores[uint32(item)] = max(m.scores[uint32(item)], source.bound)
		}
	}
	if len(reply) < 2*source.depth {
		source.bound = math.Inf(-1)
	}
	source.depth *= depthFactor
	return err
}

func (m *feedMerge) selectPage() {
	type candidate struct {
		item  uint32
		score float64
	}
	candidates := make([]candidate, 0, len(m.scores))
	for item, score := range m.scores {
		if score >= m.threshold {
			candidates = append(candidates, candidate{item, score})
		}
	}
	if len(candidates) >= m.limit {
		slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
		candidates, m.threshold = candidates[:m.limit], candidates[m.limit-1].score
	}
	m.page = m.page[:0]
	for _, candidate := range candidates {
		m.page = append(m.page, candidate.item)
	}
}
