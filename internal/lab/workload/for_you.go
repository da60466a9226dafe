package workload

import (
	"slices"
	"strconv"
)

// Mix selects the sources of a For You page: a feed with summed boosts, caps and a cursor.
type Mix uint8

// The mixes.
const (
	MixNone Mix = iota
	// MixFavorites adds FavoriteBoost to an item with one of the viewer's first favoriteCount topics.
	MixFavorites
	// MixEachTopic adds the Interests.Boosts of all of an item's topics.
	MixEachTopic
)

// Source is the source that a hit of a For You page belongs to. It indexes ForYouSources.
type Source uint8

// The sources, by descending boost.
const (
	SourceNone Source = iota
	SourceFollows
	SourceTopics
	SourceExplore
)

// The shape of a For You page.
const (
	FavoriteBoost  = 1
	MaxCreatorHits = 2

	favoriteCount = 3
)

// ForYouSources divides a page of FeedLimit hits in the ratio 30/60/10.
var ForYouSources = [...]struct {
	Name    string
	Boost   float64
	MaxHits int
}{SourceFollows: {"follows", FollowBoost, 15}, SourceTopics: {"topics", 3, 30}, SourceExplore: {"explore", 0, 5}}

// LikeRateProfile ranks by likes per view and by age.
var LikeRateProfile = &Profile{Name: "like_rate", Weights: Counters{OpLike: 1}, HalfLifeHours: 24, ViewPrior: 100}

// NewForYouQuery returns the query for the first page of a viewer's For You feed.
func (w *Workload) NewForYouQuery(viewer uint32, mix Mix) Query {
	query := w.NewFeedQuery(viewer)
	query.Mix, query.Profile = mix, LikeRateProfile
	return query
}

// FindSource returns the source and the boost of an item in a For You page.
func (q *Query) FindSource(isFollowed bool, topics []uint16) (source Source, boost float64) {
	source = SourceExplore
	for _, topic := range topics {
		switch position := slices.Index(q.Topics.Values(), topic); {
		case position < 0:
			continue
		case q.Mix == MixEachTopic:
			boost += q.Boosts[position]
		case position < favoriteCount:
			boost = FavoriteBoost
		}
		source = SourceTopics
	}
	boost += ForYouSources[source].Boost
	if isFollowed {
		return SourceFollows, boost + ForYouSources[SourceFollows].Boost
	}
	return source, boost
}

// appendComposition appends the members of a For You query that select its page.
func appendComposition(buffer []byte, query *Query) []byte {
	buffer = append(buffer, `"cursor":"`...)
	if query.Page != nil {
		buffer = append(buffer, query.Page.Cursor...)
	}
	buffer = strconv.AppendInt(append(buffer, `","boost_mode":"sum","diversity":{"field":"creator","max_hits":`...), MaxCreatorHits, 10)
	buffer = closeCappedSource(append(buffer, `},"sources":[{"field":"creator","in_viewer":"follows",`...), SourceFollows)
	topics := query.Topics.Values()
	buffer = closeCappedSource(openTopicSource(buffer, topics), SourceTopics)
	if query.Mix == MixFavorites {
		buffer = closeSource(openTopicSource(buffer, topics[:favoriteCount]), FavoriteBoost)
	}
	for position := 0; position < len(topics) && query.Mix == MixEachTopic; position++ {
		buffer = closeSource(openTopicSource(buffer, topics[position:][:1]), query.Boosts[position])
	}
	return append(closeList(closeCappedSource(append(buffer, '{'), SourceExplore), ']'), ',')
}

func openTopicSource(buffer []byte, topics []uint16) []byte {
	buffer = append(buffer, `{"field":"topics","in":[`...)
	for _, topic := range topics {
		buffer = append(AppendTopic(append(buffer, '"'), topic), `",`...)
	}
	return append(closeList(buffer, ']'), ',')
}

func closeCappedSource(buffer []byte, source Source) []byte {
	capped := &ForYouSources[source]
	buffer = strconv.AppendInt(appendStrings(buffer, `"name":"`, capped.Name, `","max_hits":`), int64(capped.MaxHits), 10)
	return closeSource(append(buffer, ','), capped.Boost)
}
