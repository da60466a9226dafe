package storagenode

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	snapshotChunkSize = 2 << 20
	// snapshotChunkTimeout bounds one call, and the time for which the source waits for the next.
	snapshotChunkTimeout = time.Minute
	maxUploads           = 64
)

// chunkRequest asks for the next chunk of a snapshot.
type chunkRequest struct {
	transferID uint64 // Random.
	shard      shard.ID
	isFirst    bool
	// collections, unless it is empty, asks for a partial snapshot. A node of 0.3.0 does not know it.
	collections schema.CollectionSet
}

func (r chunkRequest) encode() []byte {
	body := codec.AppendBool(codec.AppendUvarint(codec.AppendUint64(nil, r.transferID), r.shard), r.isFirst)
	for index := 0; r.isPartial() && index < len(r.collections); index++ {
		body = codec.AppendUint64(body, r.collections[index])
	}
	return body
}

func (r chunkRequest) isPartial() bool { return r.collections != schema.CollectionSet{} }

func decodeChunkRequest(body []byte) (chunkRequest, error) {
	reader := codec.NewReader(body)
	request := chunkRequest{transferID: reader.Uint64(), shard: shard.ReadID(reader), isFirst: reader.Bool()}
	if reader.Len() > 0 {
		for index := range request.collections {
			request.collections[index] = reader.Uint64()
		}
	}
	return request, reader.Finish()
}

func (n *Node) runDownload(snapshot *replication.Snapshot) {
	// The file has no name, so no crash leaves it behind.
	file, err := os.CreateTemp(n.options.Directory, "snapshot-")
	if err == nil {
		if err = os.Remove(file.Name()); err == nil {
			err = n.downloadSnapshot(snapshot, file)
		}
		file.Close()
	}
	if err != nil {
		n.options.Logger.Warn("snapshot download failed", "shard", snapshot.Shard, "peer", snapshot.From, "error", err)
	} else {
		n.metrics.snapshots.Inc()
	}
	if !n.update(func(now time.Duration) { n.machine.FinishDownload(now, snapshot) }) && err == nil {
		snapshot.Data.Close()
	}
}

// downloadSnapshot sets the snapshot's Vector and Data. It also writes the tables, which then overlaps the installation of another shard.
func (n *Node) downloadSnapshot(snapshot *replication.Snapshot, file *os.File) (err error) {
	n.capacity.snapshotSpaceBytes.Store(0)
	writer := &spaceCheckingWriter{node: n, file: file}
	if snapshot.Vector, err = DownloadSnapshot(n.ctx, n.options.Transport, snapshot.From, snapshot.Shard, schema.CollectionSet{}, writer); err != nil {
		return err
	}
	n.capacity.stagingMutex.Lock()
	defer n.capacity.stagingMutex.Unlock()
	downloaded := cancelableFile{n.ctx, file}
	if err := n.checkTableSpace(io.NewSectionReader(downloaded, 0, writer.sizeBytes)); err != nil {
		return err
	}
	staged, err := n.store.StageSnapshot(snapshot.Shard, io.NewSectionReader(downloaded, 0, writer.sizeBytes))
	if err == nil {
		snapshot.Data = staged
	}
	return err
}

// cancelableFile keeps a node that stops from waiting for the staging of its downloads.
type cancelableFile struct {
	ctx  context.Context
	file *os.File
}

func (f cancelableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	return f.file.ReadAt(buffer, offset)
}

// DownloadSnapshot copies the output of Store.WriteSnapshot on the storage node from to destination.
// If collections is not empty, it copies that of Store.WritePartialSnapshot.
func DownloadSnapshot(ctx context.Context, network *transport.Transport, from shardmap.NodeID, id shard.ID, collections schema.CollectionSet, destination io.Writer) (stream.Vector, error) {
	for request := (chunkRequest{rand.Uint64(), id, true, collections}); ; request.isFirst = false {
		callContext, cancel := context.WithTimeout(ctx, snapshotChunkTimeout)
		reply, err := network.Call(callContext, from, transport.ClassBulk, methodSnapshot, request.encode())
		cancel()
		if err != nil {
			return nil, err
		}
		reader := codec.NewReader(reply)
		isLast, vector, chunk := reader.Bool(), stream.ReadVector(reader), reader.Bytes()
		if err := reader.Finish(); err != nil {
			return nil, err
		}
		if _, err := destination.Write(chunk); err != nil || isLast {
			return vector, err
		}
	}
}

// uploads holds the snapshots that peers are downloading, by transfer id.
type uploads struct {
	mutex sync.Mutex
	byID  map[uint64]*upload
}

// upload is a snapshot that the store writes into a pipe as a peer reads it.
type upload struct {
	reader *io.PipeReader
	vector stream.Vector // Set before reader returns io.EOF.
	expiry *time.Timer
	cancel context.CancelFunc
}

func (n *Node) handleSnapshot(request *transport.Request) { n.serveInBackground(request, n.serveChunk) }

func (n *Node) serveChunk(call *transport.Request) error {
	request, err := decodeChunkRequest(call.Body)
	if err != nil {
		return err
	}
	upload, err := n.getUpload(request)
	if err != nil {
		return err
	}
	upload.expiry.Reset(snapshotChunkTimeout)
	var chunk bytes.Buffer
	var vector stream.Vector
	_, err = io.CopyN(&chunk, upload.reader, snapshotChunkSize)
	if err != nil {
		upload.cancel()
		if err != io.EOF {
			return err
		}
		vector = upload.vector
	}
	call.Reply(codec.AppendBytes(vector.AppendTo(codec.AppendBool(nil, err == io.EOF)), chunk.Bytes()))
	return nil
}

func (n *Node) getUpload(request chunkRequest) (*upload, error) {
	n.uploads.mutex.Lock()
	defer n.uploads.mutex.Unlock()
	switch existing := n.uploads.byID[request.transferID]; {
	case existing != nil:
		return existing, nil
	case !request.isFirst:
		return nil, fmt.Errorf("snapshot transfer %016x has expired", request.transferID)
	case len(n.uploads.byID) >= maxUploads:
		return nil, fmt.Errorf("%s is already sending %d snapshots", n.options.Self.ID, maxUploads)
	}
	started := n.startUpload(request)
	n.uploads.byID[request.transferID] = started
	return started, nil
}

func (n *Node) startUpload(request chunkRequest) *upload {
	ctx, cancel := context.WithCancel(n.ctx)
	reader, writer := io.Pipe()
	started := &upload{reader: reader, cancel: cancel, expiry: time.AfterFunc(snapshotChunkTimeout, cancel)}
	context.AfterFunc(ctx, func() {
		reader.Close()
		n.uploads.mutex.Lock()
		defer n.uploads.mutex.Unlock()
		delete(n.uploads.byID, request.transferID)
	})
	n.goroutines.Go(func() {
		var err error
		if request.isPartial() {
			started.vector, err = n.store.WritePartialSnapshot(request.shard, request.collections, writer)
		} else {
			started.vector, err = n.store.WriteSnapshot(request.shard, writer)
		}
		writer.CloseWithError(err)
	})
	return started
}
