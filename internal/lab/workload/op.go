package workload

import (
	"encoding/binary"
	"time"
)

// The shape of the write traffic.
const (
	OpsPerQuery  = 5
	MaxBatchSize = 100
	// DuplicateShare is the share of batches that are also sent to another region.
	DuplicateShare = 0.01
	// SingleOpShare is the share of ops that are a viewer's hide or follow, sent alone as Immediate.
	SingleOpShare = 1.0 / 200

	// The items of the first trendingRankCount popularity ranks are replaced every trendingPeriod.
	trendingRankCount = 1000
	trendingPeriod    = 10 * time.Second
)

// Visibility is the class of a write request.
type Visibility uint8

// The classes of write.
const (
	// Immediate writes show in the region's next query. Requests omit the key, because it is the default.
	Immediate Visibility = iota
	// Eventual writes may wait in the router to be combined with others.
	Eventual
	VisibilityCount
)

func (v Visibility) String() string { return [VisibilityCount]string{"immediate", "eventual"}[v] }

// OpKind is the type of a write.
type OpKind uint8

// The kinds of write. The first three increment an item's counter.
const (
	OpView OpKind = iota
	OpLike
	OpHideCount
	OpUpload
	OpEdit
	OpDelete
	// OpReplaceEmbedding stores an item's second embedding.
	OpReplaceEmbedding
	OpAddSeen
	OpAddHidden
	OpFollow
	OpUnfollow
	OpCreateViewer
	// OpImportSeen adds Lists.Seen to a viewer that an OpCreateViewer has created.
	OpImportSeen
	// OpSetInterests stores a viewer's InterestWeights and, with EmbeddingField, its taste.
	OpSetInterests
	// OpSwipe adds to three keys of those, from the one numbered Element.
	OpSwipe
)

// IsIncrement reports whether the kind increments a counter.
func (k OpKind) IsIncrement() bool { return k <= OpHideCount }

// IsViewerOp reports whether the kind writes a viewer and not an item.
func (k OpKind) IsViewerOp() bool { return k >= OpAddSeen }

// Op is one write. Any two ops commute, so the final state is known without knowing the order
// in which the database applied them.
type Op struct {
	Kind OpKind
	// Entity is the index of the item or viewer.
	Entity uint32
	// Element is the item or creator that a viewer op adds or removes.
	Element uint32
	// Amount is what an increment adds. It is 1 in the standard workload.
	Amount uint32
	// ID is the UUIDv7 of an increment, and is optional for other ops.
	ID [16]byte
	// Lists is set for OpCreateViewer and OpImportSeen.
	Lists *ViewerLists
}

// HasID reports whether the op has an op id.
func (o *Op) HasID() bool { return o.ID != [16]byte{} }

// AssignID gives the op an op id unless it has one, as the clients do.
func (o *Op) AssignID(random *Random, now time.Time) {
	if !o.HasID() {
		o.ID = drawOpID(random, now)
	}
}

// NewCreateViewerOp returns the op that stores a viewer's initial sets.
func (w *Workload) NewCreateViewerOp(viewer uint32) Op {
	return Op{Kind: OpCreateViewer, Entity: viewer, Lists: w.GenerateViewerLists(viewer)}
}

// NewIncrementOp returns an increment by 1 with a new op id.
func NewIncrementOp(random *Random, kind OpKind, item uint32, now time.Time) Op {
	return Op{Kind: kind, Entity: item, Amount: 1, ID: drawOpID(random, now)}
}

func drawOpID(random *Random, now time.Time) (id [16]byte) {
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16|0x7000|random.Uint64()>>52)
	binary.BigEndian.PutUint64(id[8:], 1<<63|random.Uint64()>>2)
	return id
}

// DrawOp returns the next op of the standard mix. The caller sets Entity of an OpUpload to an
// unused item index.
func (w *Workload) DrawOp(random *Random, now time.Time) Op {
	switch permille := random.Uint32N(1000); {
	case permille < viewPermille:
		return NewIncrementOp(random, OpView, w.DrawPopularItem(random, now), now)
	case permille < 850:
		return NewIncrementOp(random, OpLike, w.DrawPopularItem(random, now), now)
	case permille < 860:
		return NewIncrementOp(random, OpHideCount, w.DrawPopularItem(random, now), now)
	case permille < 970:
		return Op{Kind: OpAddSeen, Entity: w.DrawViewer(random, Partition{}), Element: w.DrawPopularItem(random, now)}
	case permille < 980:
		return Op{Kind: OpAddHidden, Entity: w.DrawViewer(random, Partition{}), Element: w.DrawPopularItem(random, now)}
	case permille < 990:
		return w.drawFollowChange(random)
	case permille < 996:
		return Op{Kind: OpUpload}
	case permille < 999:
		return Op{Kind: OpEdit, Entity: random.Uint32N(uint32(w.ItemCount))}
	default:
		return Op{Kind: OpDelete, Entity: random.Uint32N(uint32(w.ItemCount))}
	}
}

// DrawReaction returns a hide of an item that the viewer was shown, or a follow of its creator.
func (w *Workload) DrawReaction(random *Random, viewer, item uint32) Op {
	if change := w.newFollowChange(viewer, w.Item(item).Creator); change.Kind == OpFollow && random.Uint32N(100) < 100*50/followPercent {
		return change
	}
	return Op{Kind: OpAddHidden, Entity: viewer, Element: item}
}

func (w *Workload) drawFollowChange(random *Random) Op {
	return w.newFollowChange(w.DrawViewer(random, Partition{}), w.creators.drawRank(random))
}

// followPercent is the share of follows among the changes to viewers' follows.
const followPercent = 70

// newFollowChange returns a follow or an unfollow. The direction is a function of the viewer
// and the creator, so no two ops conflict.
func (w *Workload) newFollowChange(viewer, creator uint32) Op {
	op := Op{Kind: OpFollow, Entity: viewer, Element: creator}
	direction := w.deriveRandom(purposeFollowDirection, uint64(op.Entity)<<28^uint64(op.Element))
	if direction.Uint32N(100) < 100-followPercent {
		op.Kind = OpUnfollow
	}
	return op
}

// DrawViewer returns a uniformly drawn viewer of the partition.
func (w *Workload) DrawViewer(random *Random, partition Partition) uint32 {
	for {
		if viewer := random.Uint32N(uint32(w.ViewerCount)); partition.Contains(viewer) {
			return viewer
		}
	}
}

// DrawPopularItem draws an initial item by Zipf's law. The trending ranks go to items of the
// last day, because the signals of one period cannot raise an older item into a feed.
func (w *Workload) DrawPopularItem(random *Random, now time.Time) uint32 {
	rank := w.items.drawRank(random)
	if rank >= trendingRankCount {
		return w.getItemAtRank(rank)
	}
	return w.getTrendingItem(rank, now)
}

func (w *Workload) getTrendingItem(rank uint32, now time.Time) uint32 {
	period := uint32((now.UnixMilli() - w.epochMs) / trendingPeriod.Milliseconds())
	trending := w.deriveRandom(purposeTrending, uint64(period)*trendingRankCount+uint64(rank))
	return uint32(w.ItemCount) - 1 - trending.Uint32N(uint32(w.ItemCount/dayCount))
}
