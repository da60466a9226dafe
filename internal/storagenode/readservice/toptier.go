package readservice

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// TierSource is the storage node that routers' top tiers follow.
type TierSource interface {
	Lags() iter.Seq2[shard.ID, time.Duration]
	Store() *store.Store
}

// tierSource adapts a TierSource, whose store can be replaced, to tier.Source.
type tierSource struct{ TierSource }

func (s *tierSource) FindIndex(id schema.CollectionID) *index.Index { return s.Store().FindIndex(id) }
func (s *tierSource) Catalog() *schema.Catalog                      { return s.Store().Catalog() }

// TierService runs a storage node's tier.Publisher.
type TierService struct {
	publisher *tier.Publisher
	source    tierSource
	wakeups   chan struct{}
	stop      context.CancelFunc
	running   sync.WaitGroup
}

// NewTierService returns a service that holds the replies to writes at once, and answers polls after Serve.
func NewTierService(shardCount int, processStart time.Time) *TierService {
	s := &TierService{wakeups: make(chan struct{}, 1)}
	s.publisher = tier.NewPublisher(tier.PublisherOptions{
		Source: &s.source, ShardCount: shardCount, Wake: func() { concurrency.TrySend(s.wakeups) }, RunInBackground: s.running.Go,
	}, processStart)
	return s
}

// HoldReply is tier.Publisher.HoldReply.
func (s *TierService) HoldReply(appliedAt time.Time, send func()) {
	s.publisher.HoldReply(appliedAt, send, time.Now())
}

// Serve answers polls until Close.
func (s *TierService) Serve(network *transport.Transport, source TierSource) {
	ctx, stop := context.WithCancel(context.Background())
	s.source.TierSource, s.stop = source, stop
	network.Handle(storageapi.MethodPollTier, func(request *transport.Request) { s.publisher.HandlePoll(request.Body, request, time.Now()) })
	s.running.Go(func() { s.runPublisher(ctx) })
}

func (s *TierService) runPublisher(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			s.publisher.Close(time.Now())
			return
		case <-s.wakeups:
		case <-timer.C:
		}
		if wakeAt := s.publisher.Advance(time.Now()); !wakeAt.IsZero() {
			timer.Reset(time.Until(wakeAt))
		}
	}
}

// Close ends the subscriptions.
func (s *TierService) Close() error {
	s.stop()
	s.running.Wait()
	return nil
}
