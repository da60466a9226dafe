package backup

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/server/endpoint"
	"github.com/feeddb/feeddb/internal/server/security"
	"github.com/go-json-experiment/json"
)

const (
	// MaxParallelism is the number of transfers that one node runs at a time.
	MaxParallelism = 32
	// chunkTimeout bounds one call of a transfer, and the time for which the node waits for the next.
	chunkTimeout = time.Minute
)

// Replica is the storage role of a node.
type Replica interface {
	Store() *store.Store
	Coverage() stream.Coverage
	RestoreShard(shard.ID, io.Reader) error
}

// Service answers a storage node's backup endpoints.
type Service struct {
	ctx      context.Context
	replica  Replica
	metadata *meta.Service

	mutex     sync.Mutex
	transfers map[string]*transfer // By path and transfer id.
}

// transfer connects a series of calls with a goroutine that reads or writes one snapshot.
type transfer struct {
	reader *io.PipeReader
	writer *io.PipeWriter
	result chan error // Of the goroutine.
	expiry *time.Timer
	cancel context.CancelFunc

	mutex  sync.Mutex // Held during a call.
	offset int64
}

// NewService returns a service whose transfers end with ctx.
func NewService(ctx context.Context, replica Replica, metadata *meta.Service) *Service {
	return &Service{ctx: ctx, replica: replica, metadata: metadata, transfers: map[string]*transfer{}}
}

// ListRoutes returns the routes under /v1/backup.
func (s *Service) ListRoutes() (routes []endpoint.Route) {
	for path, serve := range map[string]func(*request) (any, error){downloadPath: s.serveDownload, uploadPath: s.serveUpload, digestPath: s.serveDigest, statePath: s.serveState} {
		routes = append(routes, endpoint.NewJSONRoute(http.MethodPost, path, security.PermissionAdmin, func(call *http.Request) (any, error) {
			var decoded request
			if err := json.UnmarshalRead(call.Body, &decoded, json.RejectUnknownMembers(true)); err != nil {
				return nil, api.Errorf(api.CodeInvalidJSON, "request body: %.200v", err)
			}
			if err := s.checkServing(decoded.Shard); err != nil {
				return nil, err
			}
			return serve(&decoded)
		}))
	}
	return routes
}

func (s *Service) checkServing(id shard.ID) error {
	if coverage := s.replica.Coverage(); id >= shard.MaxCount || !coverage.Serving.Contains(id) {
		return api.Errorf(api.CodeShardMissing, "the node is not serving shard %d", id)
	}
	return nil
}

func (s *Service) serveState(call *request) (any, error) {
	source := s.replica.Store()
	state := stateReply{Applied: source.Applied(call.Shard).AppendTo(nil), Time: source.GetTime()}
	if call.WithCatalog {
		state.Catalog = source.Catalog().WithoutSecret()
	}
	return state, nil
}

func (s *Service) serveDigest(call *request) (any, error) {
	digest, err := s.replica.Store().Digest(call.Shard, call.AsOf)
	if errors.Is(err, store.ErrBeforeHorizon) {
		return nil, api.Errorf(api.CodeInvalidValue, "as_of: %v", err)
	}
	return digestReply{hex.EncodeToString(digest[:])}, err
}

func (s *Service) serveDownload(call *request) (any, error) {
	if err := s.metadata.Cache().Current().CheckRestore(); err != nil {
		return nil, err
	}
	if coverage := s.replica.Coverage(); call.Offset == 0 && !call.AllowStale && coverage.Stale.Contains(call.Shard) {
		return nil, api.Errorf(api.CodeNotReady, "the node's replica of shard %d is stale; --allow-stale accepts it", call.Shard)
	}
	current, err := s.lockTransfer(downloadPath, call, func(started *transfer) error {
		return started.writer.CloseWithError(s.replica.Store().WriteBackupSnapshot(call.Shard, started.writer))
	})
	if err != nil {
		return nil, err
	}
	defer current.mutex.Unlock()
	next, err := readChunk(current.reader)
	if err == nil && call.Offset == 0 { // A shard that was dropped before the snapshot began would be saved as empty.
		err = s.checkServing(call.Shard)
	}
	current.offset += int64(len(next.Data))
	if next.IsLast || err != nil {
		current.cancel()
	}
	return next, err
}

func readChunk(source io.Reader) (chunk, error) {
	var data bytes.Buffer
	if _, err := io.CopyN(&data, source, chunkSize); err != io.EOF {
		return chunk{Data: data.Bytes()}, err
	}
	return chunk{Data: data.Bytes(), IsLast: true}, nil
}

func (s *Service) serveUpload(call *request) (any, error) {
	if call.RestoreStage > meta.RestoreFinished {
		return nil, api.Errorf(api.CodeInvalidValue, "restore_stage is %d; expected at most %d", call.RestoreStage, meta.RestoreFinished)
	}
	if call.RestoreStage != meta.RestoreNotStarted {
		return struct{}{}, s.metadata.Client().AdvanceRestore(s.ctx, call.RestoreStage)
	}
	current, err := s.lockTransfer(uploadPath, call, func(started *transfer) error {
		defer started.reader.Close()
		return s.replica.RestoreShard(call.Shard, started.reader)
	})
	if err != nil {
		return nil, err
	}
	defer current.mutex.Unlock()
	current.offset += int64(len(call.Chunk.Data))
	if _, err := current.writer.Write(call.Chunk.Data); err == nil && !call.Chunk.IsLast {
		return struct{}{}, nil
	}
	defer current.cancel()
	err = errors.Join(current.writer.Close(), <-current.result)
	if errors.Is(err, replication.ErrShardNotEmpty) || errors.Is(err, store.ErrIncompatibleCatalog) {
		err = api.Errorf(api.CodeInvalidRequest, "%v; a restore needs a new cluster", err)
	}
	return struct{}{}, err
}

// lockTransfer returns the transfer that call continues. It passes a new one to run, on a goroutine.
func (s *Service) lockTransfer(path string, call *request, run func(*transfer) error) (*transfer, error) {
	current, err := s.fetchTransfer(path+call.TransferID, call, run)
	if err != nil {
		return nil, err
	}
	current.mutex.Lock()
	if call.Offset != current.offset {
		defer current.mutex.Unlock()
		return nil, api.Errorf(api.CodeInvalidValue, "offset is %d; expected %d", call.Offset, current.offset)
	}
	current.expiry.Reset(chunkTimeout)
	return current, nil
}

func (s *Service) fetchTransfer(key string, call *request, run func(*transfer) error) (*transfer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch existing := s.transfers[key]; {
	case existing != nil:
		return existing, nil
	case call.Offset != 0:
		return nil, api.Errorf(api.CodeTimeout, "transfer_id %.80q has expired", call.TransferID)
	case len(s.transfers) >= MaxParallelism:
		return nil, api.Errorf(api.CodeOverloaded, "the node is already running %d transfers", MaxParallelism)
	}
	ctx, cancel := context.WithCancel(s.ctx)
	started := &transfer{result: make(chan error, 1), expiry: time.AfterFunc(chunkTimeout, cancel), cancel: cancel}
	started.reader, started.writer = io.Pipe()
	s.transfers[key] = started
	context.AfterFunc(ctx, func() {
		started.expiry.Stop()
		started.reader.Close()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.transfers, key)
	})
	go func() {
		started.result <- run(started)
		close(started.result)
	}()
	return started, nil
}
