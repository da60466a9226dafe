package follower

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const maxConcurrentPulls = 256

// Source runs the outboxes of a storage node. It is safe for concurrent use.
type Source struct {
	readers, viewerCopies *Outbox
	cache                 *meta.Cache
	node                  atomic.Pointer[StorageNode] // Nil before Serve.
}

// NewSource must precede the opening of the node, so that the outboxes learn of each catalog before its store does.
// memoryLimitBytes is that of the node, or 0.
func NewSource(self shardmap.NodeID, cache *meta.Cache, newLease func() *tier.ReaderLease, memoryLimitBytes int64) *Source {
	options := OutboxOptions{Self: self, IsForReaders: true, NewLease: newLease, LimitBytes: MaxOutboxBytes, Now: time.Now, Random: rand.Uint64}
	s := &Source{readers: NewOutbox(options), cache: cache}
	options.IsForReaders, options.LimitBytes = false, int(limitToShare(MaxOutboxBytes, memoryLimitBytes, 64))
	s.viewerCopies = NewOutbox(options)
	cache.Subscribe(func(state *meta.State) {
		s.readers.Configure(state.Map, Selection{})
		s.viewerCopies.Configure(state.Map, SelectViewers(state.Catalog))
	})
	return s
}

// limitToShare returns sizeBytes, or one part in partCount of memoryLimitBytes if that is not 0 and less.
func limitToShare(sizeBytes, memoryLimitBytes, partCount int64) int64 {
	if memoryLimitBytes == 0 {
		return sizeBytes
	}
	return min(sizeBytes, memoryLimitBytes/partCount)
}

// Append is store.Options.BeforeApply.
func (s *Source) Append(entries []stream.Entry) {
	s.readers.Append(entries)
	s.viewerCopies.Append(entries)
}

// AppendPack is store.Options.BeforeApplyPack. A viewer copy applies entries one by one, which would cost as much as the merge
// itself, and it serves no stale shard. So it is left out of a large merge, and installs snapshots afterwards.
func (s *Source) AppendPack(source pack.Pack) {
	s.readers.AppendPack(source)
	if node := s.node.Load(); node == nil || !(*node).IsInLargeMerge() {
		s.viewerCopies.AppendPack(source)
	}
}

// HastenDelivery is that of both outboxes.
func (s *Source) HastenDelivery(collections schema.CollectionSet, appliedAt time.Time) {
	s.readers.HastenDelivery(collections, appliedAt)
	s.viewerCopies.HastenDelivery(collections, appliedAt)
}

// CheckViewerCopy is storagenode.Options.CheckViewerCopy.
func (s *Source) CheckViewerCopy(collections schema.CollectionSet, appliedAt time.Time) storageapi.ViewerCopyState {
	return s.viewerCopies.CheckViewerCopy(collections, appliedAt)
}

// StorageNode is the node that a Source belongs to.
type StorageNode interface {
	Lags() iter.Seq2[shard.ID, time.Duration]
	Store() *store.Store
	Now() time.Time
	IsInLargeMerge() bool
}

// nodeState adapts a StorageNode to SourceState.
type nodeState struct{ StorageNode }

func (n nodeState) Applied(id shard.ID) stream.Vector { return n.Store().Applied(id) }
func (n nodeState) Horizon(id shard.ID) time.Time     { return n.Store().Horizon(id) }
func (n nodeState) CatalogVersion() uint64            { return n.Store().Catalog().Version }

// Serve answers the mirrors' pulls.
func (s *Source) Serve(network *transport.Transport, node StorageNode) {
	s.node.Store(&node)
	slots := make(chan struct{}, maxConcurrentPulls)
	network.Handle(methodPull, func(call *transport.Request) {
		outbox, due := s.readers, make(chan struct{})
		if len(call.Body) > 0 && pullFormat(call.Body[0]) == formatViewerCopy {
			outbox = s.viewerCopies
		}
		if !concurrency.TrySend(slots) {
			call.ReplyError(fmt.Errorf("%d pulls are already in progress", maxConcurrentPulls))
			return
		}
		go func() {
			defer func() { <-slots }()
			concurrency.GrowStack()
			pull, err := outbox.BeginPull(call.From, call.Body, func() { close(due) })
			var body []byte
			if err == nil {
				waitUntilDue(pull, due)
				body, err = outbox.FinishPull(pull, nodeState{node})
			}
			if errors.Is(err, errOtherSelection) {
				s.cache.Refresh(call.From)
			}
			if err != nil {
				call.ReplyError(err)
			} else {
				call.Reply(body)
			}
		}()
	})
}

func waitUntilDue(pull *HeldPull, due <-chan struct{}) {
	select {
	case <-due:
		time.Sleep(time.Until(pull.EarliestAt))
	case <-time.After(time.Until(pull.LatestAt)):
	}
}
