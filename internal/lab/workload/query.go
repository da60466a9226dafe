package workload

import "time"

// The shape of the query traffic.
const (
	FeedLimit   = 50
	SearchLimit = 20
	// Deadline is the deadline of a standard query.
	Deadline = 50 * time.Millisecond

	FeedPercent = 80
)

// QueryKind is the type of a query.
type QueryKind uint8

// The kinds of query.
const (
	// QueryFeed ranks the items of Language with the boosts of Interests and the viewer's follows.
	QueryFeed QueryKind = iota
	// QuerySearch ranks the items of Language whose caption has all of Words.
	QuerySearch
	// QueryLookup ranks Items.
	QueryLookup
	// QueryEntity reads Items[0] as an entity.
	QueryEntity
	// QueryFollowing ranks the items of the creators that the viewer follows.
	QueryFollowing
	// QueryCreator ranks the items of Creator.
	QueryCreator
	// QueryHashtag ranks the items that have Hashtag.
	QueryHashtag
	// QueryPersonalised is the page that personalised.go describes, of the items of Language.
	QueryPersonalised
)

// Query is one read. Every kind returns the creator and the three counters; a search also
// returns the caption.
type Query struct {
	Kind     QueryKind
	Limit    int
	Deadline time.Duration
	// HasViewer excludes the hidden and seen items of Viewer.
	HasViewer bool
	Viewer    uint32
	Interests
	// IgnoresFollows removes the source of followed creators from a QueryFeed.
	IgnoresFollows bool
	Words          Words
	Typed          *TypedSearch
	Items          []uint32 // Sorted.
	Creator        uint32
	Hashtag        uint16
	Mix            Mix              // Of a QueryFeed.
	Weights        *InterestWeights // Of the viewer of a QueryPersonalised. In a QueryFeed, they replace the boosts of the topics.
	Taste          *StoredEmbedding // Of the viewer of a QueryPersonalised, if items have an EmbeddingField.
	Restrictions
	// Profile is nil for the profile "hot".
	Profile *Profile
	// IsTraced asks for the calls to storage nodes.
	IsTraced bool
	// IsCounted asks for the number of matches of a QuerySearch.
	IsCounted bool
}

// Restrictions are the conditions that only off-standard queries have.
type Restrictions struct {
	// The creation time is in [CreatedFromMs, CreatedBeforeMs), unless CreatedBeforeMs is 0.
	CreatedFromMs, CreatedBeforeMs int64
	MinViews, MinLikes             int64
	// ViewLimit, if positive, keeps the items with fewer views.
	ViewLimit int64
	// HasAudience keeps the items of Audience.Country whose age rating is at most Audience.AgeRating.
	HasAudience bool
	Audience    Audience
	// Page, if set, skips the earlier pages.
	Page *Page
}

// Page identifies the end of the earlier pages by their items or, without any, by their last hit.
type Page struct {
	ShownItems []uint32 // Sorted.
	LastScore  float64
	LastItem   uint32
	Cursor     string // Stands for ShownItems in a query with a Mix.
}

// ExpectsHits reports whether an answer without hits is a blank feed.
func (q *Query) ExpectsHits() bool {
	isFeed := q.Kind == QueryFeed || q.Kind == QueryPersonalised
	return isFeed && q.Language < LanguageCount && q.Restrictions == Restrictions{}
}

// ComputeBaseScore returns an item's score under the query's profile, without a boost.
func (q *Query) ComputeBaseScore(counters Counters, createdAtMs int64) float64 {
	if q.Profile != nil {
		return q.Profile.ComputeBaseScore(counters, createdAtMs)
	}
	return ComputeBaseScore(counters, createdAtMs)
}

// NewFeedQuery returns the query for the first page of a viewer's feed.
func (w *Workload) NewFeedQuery(viewer uint32) Query {
	return Query{Kind: QueryFeed, Limit: FeedLimit, Deadline: Deadline, HasViewer: true, Viewer: viewer, Interests: w.Interests(viewer)}
}

// NewLookupQuery returns the query for those of items that are visible.
func NewLookupQuery(items []uint32) Query {
	return Query{Kind: QueryLookup, Limit: len(items), Deadline: Deadline, Items: items}
}

// DrawSearchQuery returns a search for 1 to 3 words of a random item's caption, in its language.
func (w *Workload) DrawSearchQuery(random *Random) Query {
	if w.HasRealText {
		return w.drawRealSearchQuery(random)
	}
	index := random.Uint32N(uint32(w.ItemCount))
	query := Query{Kind: QuerySearch, Limit: SearchLimit, Deadline: Deadline, Words: w.Caption(index, Original)}
	query.Language = w.Item(index).Language
	query.Words.count = uint8(1 + random.Uint32N(3))
	return query
}

// DrawQuery returns the next query of the standard mix, for a viewer of the partition.
func (w *Workload) DrawQuery(random *Random, partition Partition) Query {
	if random.Uint32N(100) < FeedPercent {
		return w.NewFeedQuery(w.DrawViewer(random, partition))
	}
	return w.DrawSearchQuery(random)
}
