// Package readservice answers the read calls of storageapi on a storage node.
package readservice

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/memorybudget"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
)

// maxDigestWorkers bounds the shards whose sets one call scans at once. Each pauses while other work needs its processor.
const maxDigestWorkers = 2

// maxInlineDelay is how far a connection's reader may fall behind before workers share its queries.
// Waking a worker costs as much as a usual query.
const maxInlineDelay = 3 * time.Millisecond

// Store is the merged state that calls read.
type Store interface {
	Catalog() *schema.Catalog
	Search(plan *query.Plan, scope *query.Scope, hits *query.Hits) error
	ReadLists(collection schema.CollectionID, id []byte, fields []schema.FieldID, lists []query.KeyList, beforeLoad func()) ([]query.KeyList, error)
	AppendEntity(buffer []byte, read *query.EntityRead, yield func() error) ([]byte, bool, error)
	Digest(id shard.ID, asOf time.Time) ([16]byte, error)
}

// Replica says which shards of the Store may be read.
type Replica interface {
	Coverage() stream.Coverage
	Status() storageapi.ReplicationStatus
	// ReportQueryDelay receives the time that a query was queued, which throttles the merge of a backlog.
	ReportQueryDelay(time.Duration)
}

// Options are the dependencies of a Service.
type Options struct {
	Transport  *transport.Transport
	Replica    Replica
	ViewerCopy ViewerCopy // Nil on a reader.
	// GetStore returns the current store, which a replica replaces when it rebuilds.
	GetStore   func() Store
	ShardCount int
	Now        func() time.Time // The node's wall clock.
	// ReadClock returns a storage node's estimate of the cluster's time. It is nil on a reader.
	ReadClock        func() hlc.Reading
	MemoryLimitBytes int64 // Of the node. 0 means none.
	Logger           *slog.Logger
	Registry         prometheus.Registerer
}

// Service serves read calls until it is closed.
type Service struct {
	Options
	queryHandler      handlerFunc // handleQuery, bound once.
	reads             *scheduler[call]
	entityReads       *scheduler[call] // They merge sets without yielding, so no query may wait for their turn.
	inspections       *scheduler[call] // Digests and status, which never take a worker from reads.
	longQueries       sync.Map         // Has the QueryID of each running search that has yielded.
	replyBudget       *memorybudget.Budget
	waitingReadCount  atomic.Int32 // Of the reads that wait for replyBudget.
	listLoadCount     atomic.Int32
	sparseSearchCount atomic.Int32
	maxSparseSearches int
	isClosed          atomic.Bool
	standingQueue     standingQueueDetector
	queueDelay        prometheus.Histogram
	refusals          *prometheus.CounterVec
	copyLookups       prometheus.Counter
}

type handlerFunc func(call, yieldFunc)

type call struct {
	request  *transport.Request
	handle   handlerFunc
	isInline bool // It runs within the transport's handler or a frameRun, and so may release that.

	// These are set for a query of a frame. run is valid only if isInline is set.
	frame      *queryFrame
	queryIndex int
	run        *frameRun

	// The remaining fields are set if the call has waited for Service.replyBudget.
	startedAt   time.Time
	reservation memorybudget.Reservation
	refusal     error
}

// releaseCaller lets the calls behind an inline one continue on another goroutine.
func (c *call) releaseCaller() {
	switch {
	case !c.isInline:
	case c.frame != nil:
		c.run.endRun()
	default:
		c.request.ReleaseReader()
	}
}

// sendReply may use buffer, and returns it.
func (c *call) sendReply(reply *storageapi.QueryReply, buffer []byte) []byte {
	if c.frame != nil {
		return c.sendAnswer(reply, buffer)
	}
	buffer = reply.AppendTo(buffer[:0])
	c.request.Reply(buffer)
	return buffer
}

func runCall(c call, yield yieldFunc) { c.handle(c, yield) }

// Start registers the read methods on the transport.
func Start(options Options) *Service {
	metrics := promauto.With(options.Registry)
	s := &Service{
		Options:           options,
		maxSparseSearches: max(1, runtime.GOMAXPROCS(0)/2),
		replyBudget:       memorybudget.New(options.MemoryLimitBytes),
		reads:             newScheduler(runtime.GOMAXPROCS(0), runCall),
		entityReads:       newScheduler(runtime.GOMAXPROCS(0), runCall),
		inspections:       newScheduler(4, runCall),
		queueDelay: metrics.NewHistogram(prometheus.HistogramOpts{
			Name: "feeddb_storage_read_queue_seconds", Help: "Time that a read waited for a worker.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 4, 7),
		}),
		refusals: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "feeddb_storage_read_refusals_total", Help: "Reads that this node did not serve.",
		}, []string{"reason"}),
	}
	s.queryHandler = s.handleQuery
	s.handleRead(storageapi.MethodQuery, s.reads, s.queryHandler, maxInlineDelay)
	s.Transport.HandleInParts(storageapi.MethodQueryFrame, s.handleQueryFrame)
	s.handleRead(storageapi.MethodEntity, s.entityReads, s.handleEntity, 0) // Reads the disk.
	if s.ViewerCopy != nil {
		s.copyLookups = metrics.NewCounter(prometheus.CounterOpts{Name: "feeddb_viewer_copy_lookups_total", Help: "Lookups that the viewer copy has answered."})
		s.handleRead(storageapi.MethodCopyLookup, s.reads, s.handleCopyLookup, maxInlineDelay)
	}
	s.handleInspection(storageapi.MethodDigest, s.computeDigests)
	s.handleInspection(storageapi.MethodStatus, s.getStatus)
	s.Transport.Handle(storageapi.MethodHealth, func(request *transport.Request) {
		reply := storageapi.HealthReply{Coverage: s.getCoverage(shard.FullSet(s.ShardCount)), Now: s.Now()}
		if s.ReadClock != nil {
			reply.Reading = s.ReadClock()
		}
		request.Reply(reply.AppendTo(make([]byte, 0, 128)))
	})
	return s
}

// Close waits for the calls in progress. Later reads are answered with no shard in service, so that
// routers fail over at once. A refusal for overload would draw on their budget for hedges.
func (s *Service) Close() {
	s.isClosed.Store(true)
	s.reads.close()
	s.entityReads.close()
	s.inspections.close()
}

// handleRead runs a call on its connection's reader if that is less than inlineDelay behind, otherwise on a worker.
func (s *Service) handleRead(method transport.Method, reads *scheduler[call], handle handlerFunc, inlineDelay time.Duration) {
	s.Transport.Handle(method, func(request *transport.Request) {
		if request.ReaderDelay >= inlineDelay || !reads.runInline(call{request: request, handle: handle, isInline: true}, request.ReleaseReader) {
			s.submitRead(reads, call{request: request, handle: handle})
		}
	})
}

// submitRead gives a call to the workers, or else refuses it.
func (s *Service) submitRead(reads *scheduler[call], c call) {
	switch {
	case reads.submit(c):
	case s.isClosed.Load():
		c.sendReply(new(storageapi.QueryReply), nil)
	default:
		c.sendReply(&storageapi.QueryReply{Refusal: s.recordRefusal(errOverloaded)}, nil)
	}
}

func (s *Service) handleInspection(method transport.Method, inspect func(body []byte) ([]byte, error)) {
	handle := func(c call, _ yieldFunc) {
		if reply, err := inspect(c.request.Body); err != nil {
			c.request.ReplyError(err)
		} else {
			c.request.Reply(reply)
		}
	}
	s.Transport.Handle(method, func(request *transport.Request) {
		if !s.inspections.submit(call{request: request, handle: handle}) {
			request.ReplyError(errOverloaded)
		}
	})
}

func (s *Service) computeDigests(body []byte) ([]byte, error) {
	var request storageapi.DigestRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, fmt.Errorf("decode digest request: %w", err)
	}
	reply := storageapi.DigestReply{Digests: map[shard.ID]string{}}
	var replyMutex sync.Mutex
	var scans errgroup.Group
	scans.SetLimit(min(max(runtime.GOMAXPROCS(0)-1, 1), maxDigestWorkers))
	for id := range s.Replica.Coverage().Serving.All() {
		scans.Go(func() error {
			digest, err := s.GetStore().Digest(id, request.AsOf)
			if err != nil {
				return fmt.Errorf("compute the digest of shard %d: %w", id, err)
			}
			replyMutex.Lock()
			defer replyMutex.Unlock()
			reply.Digests[id] = hex.EncodeToString(digest[:])
			return nil
		})
	}
	if err := scans.Wait(); err != nil {
		return nil, err
	}
	return json.Marshal(reply)
}

func (s *Service) getStatus([]byte) ([]byte, error) {
	coverage := s.Replica.Coverage()
	return json.Marshal(storageapi.StatusReply{
		Serving:     slices.Collect(coverage.Serving.All()),
		Stale:       slices.Collect(coverage.Stale.All()),
		MaxLag:      coverage.MaxLag,
		Replication: s.Replica.Status(),
	})
}
