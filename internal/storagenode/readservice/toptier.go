package readservice

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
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
	task      *eventloop.Task
	stop      context.CancelFunc
	running   sync.WaitGroup
}

// NewTierService returns a service that holds the replies to writes at once, and answers polls after Serve.
func NewTierService(loop *eventloop.Loop, shardCount int, processStart time.Time) *TierService {
	s := &TierService{task: loop.NewTask()}
	s.publisher = tier.NewPublisher(tier.PublisherOptions{
		Source: &s.source, ShardCount: shardCount, Wake: s.task.Wake, RunInBackground: s.running.Go,
	}, processStart)
	return s
}

// HoldReply is tier.Publisher.HoldReply.
func (s *TierService) HoldReply(collections schema.CollectionSet, appliedAt time.Time, send func()) {
	s.publisher.HoldReply(collections, appliedAt, send, time.Now())
}

// NewReaderLease is tier.Publisher.NewReaderLease.
func (s *TierService) NewReaderLease() *tier.ReaderLease { return s.publisher.NewReaderLease() }

// Serve answers polls until Close.
func (s *TierService) Serve(network *transport.Transport, source TierSource) {
	ctx, stop := context.WithCancel(context.Background())
	s.source.TierSource, s.stop = source, stop
	network.Handle(storageapi.MethodPollTier, func(request *transport.Request) { s.publisher.HandlePoll(request.Body, request, time.Now()) })
	context.AfterFunc(ctx, s.task.Wake)
	s.running.Go(func() { s.task.Run(func() { s.runPublisher(ctx) }) })
}

func (s *TierService) runPublisher(ctx context.Context) {
	for ctx.Err() == nil {
		s.task.Wait(s.publisher.Advance(time.Now()))
	}
	s.publisher.Close(time.Now())
}

// Close ends the subscriptions.
func (s *TierService) Close() error {
	s.stop()
	s.running.Wait()
	return nil
}
