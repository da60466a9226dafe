// Package workload generates the benchmark's items, viewers, queries and writes.
//
// Items and viewers are pure functions of the seed and their index, so nothing is stored for
// them. The package imports no server code.
package workload

import (
	"fmt"
	"math"
	"math/big"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
)

// The shape of the data.
const (
	MinItemCount      = 1000
	MaxItemCount      = 2_000_000_000
	TopicCount        = 1000
	MaxItemTopicCount = 3
	LanguageCount     = 8
	WordCount         = 50_000

	itemsPerCreator = 20
	itemsPerViewer  = 50
	dayCount        = 30
	dayMs           = 24 * 60 * 60 * 1000
)

// Config identifies a data set. Equal configurations generate equal data.
type Config struct {
	Seed      uint64
	ItemCount int
	// Epoch is the creation time of the newest initial item.
	Epoch time.Time
	// CollectionSuffix is appended to the collection names "videos" and "users".
	CollectionSuffix string
	// ExtraFields is 0 for the standard data set.
	ExtraFields ExtraFields
	// HasRealViewers replaces the standard viewers with fewer ones that have 2,500 seen items on average.
	HasRealViewers bool
	// HasRealText gives each language a vocabulary that grows with the data, and makes searches repeat by Zipf's law.
	HasRealText bool
	// MaxViewerCount, if positive, limits the viewers.
	MaxViewerCount int
}

// Workload generates one data set and its traffic. It is safe for concurrent use.
type Workload struct {
	Config
	ItemCollection   string
	ViewerCollection string
	ViewerCount      int

	mixedSeed                                 uint64
	epochMs                                   int64
	items, creators, topics, languages, words zipf
	// The item with popularity rank r has index (r*rankStride + rankOffset) mod ItemCount.
	rankStride, inverseRankStride, rankOffset uint64
	getTopItems                               func() *[LanguageCount][]rankedItem
}

// New returns the workload of config.
func New(config Config) (*Workload, error) {
	if config.ItemCount < MinItemCount || config.ItemCount > MaxItemCount {
		return nil, fmt.Errorf("item count %d is outside [%d, %d]", config.ItemCount, MinItemCount, MaxItemCount)
	}
	itemCount := uint32(config.ItemCount)
	w := &Workload{
		Config:           config,
		ItemCollection:   "videos" + config.CollectionSuffix,
		ViewerCollection: "users" + config.CollectionSuffix,
		ViewerCount:      config.ItemCount / itemsPerViewer,
		mixedSeed:        mixBits(config.Seed + 1),
		epochMs:          config.Epoch.UnixMilli(),
		items:            newZipf(itemCount),
		creators:         newZipf(itemCount / itemsPerCreator),
		topics:           newZipf(TopicCount),
		languages:        newZipf(LanguageCount),
		words:            newZipf(WordCount),
	}
	if config.HasRealViewers {
		w.ViewerCount = config.ItemCount / itemsPerRealViewer
	}
	if config.MaxViewerCount > 0 {
		w.ViewerCount = min(w.ViewerCount, config.MaxViewerCount)
	}
	// A stride near ItemCount/phi spreads consecutive ranks over all ages.
	stride, inverse := int64(float64(itemCount)/math.Phi), new(big.Int)
	for inverse.ModInverse(big.NewInt(stride), big.NewInt(int64(itemCount))) == nil {
		stride++
	}
	w.rankStride, w.inverseRankStride, w.rankOffset = uint64(stride), inverse.Uint64(), w.mixedSeed%uint64(itemCount)
	w.getTopItems = sync.OnceValue(w.findTopItems)
	return w, nil
}

// The weights of the rank profile "hot".
const (
	viewWeight = 1
	likeWeight = 10
	hideWeight = -30
)

// ItemSchema returns the schema of the item collection.
func ItemSchema() api.Schema {
	return api.Schema{
		Fields: map[string]api.Field{
			"creator": {Type: "keyword"}, "topics": {Type: "keywords"}, "language": {Type: "keyword"},
			"caption": {Type: "text"}, "created_at": {Type: "timestamp"},
			"views": {Type: "counter"}, "likes": {Type: "counter"}, "hides": {Type: "counter"},
		},
		RankProfiles: map[string]api.RankProfile{"hot": {
			Weights:   map[string]float64{"views": viewWeight, "likes": likeWeight, "hides": hideWeight},
			TimeField: "created_at",
			HalfLife:  "24h",
		}},
	}
}

// ViewerSchema returns the schema of the viewer collection.
func ViewerSchema() api.Schema {
	return api.Schema{Fields: map[string]api.Field{
		"follows": {Type: "set"}, "hidden": {Type: "set"}, "seen": {Type: "set", TTL: "168h"},
	}}
}

// Partition is the share of the entities that one of Count load generators writes. Each entity
// has one writer, so that writer knows the entity's whole history.
type Partition struct{ Index, Count uint32 }

// Contains reports whether the item or viewer with the given index belongs to the partition.
func (p Partition) Contains(index uint32) bool { return p.Count <= 1 || index%p.Count == p.Index }

// Stride returns the distance between the partition's indexes.
func (p Partition) Stride() uint32 { return max(p.Count, 1) }

// FindFirst returns the partition's lowest index that is at least from.
func (p Partition) FindFirst(from uint32) uint32 {
	return from + (p.Index+p.Stride()-from%p.Stride())%p.Stride()
}

// ListIndexes returns the partition's indexes in [from, to).
func (p Partition) ListIndexes(from, to uint32) (indexes []uint32) {
	for index := p.FindFirst(from); index < to; index += p.Stride() {
		indexes = append(indexes, index)
	}
	return indexes
}
