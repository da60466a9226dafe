package storagenode

import (
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
)

// RestoreShard checks a snapshot from a backup and starts to install it in an empty shard.
// It does nothing if the shard already holds exactly that snapshot.
func (n *Node) RestoreShard(id shard.ID, source io.Reader) error {
	file, err := os.CreateTemp(n.options.Directory, "restore-")
	if err != nil {
		return err
	}
	snapshot := &replication.Snapshot{Shard: id, Data: file}
	err = os.Remove(file.Name())
	var progress *store.RestoredProgress
	if err == nil {
		progress, err = n.store.AdaptSnapshot(id, source, file)
	}
	if err == nil {
		snapshot.Vector = progress.Vector
		_, err = file.Seek(0, io.SeekStart)
	}
	if applied := n.store.Applied(id); err == nil && !snapshot.Vector.Covers(applied) {
		err = replication.ErrShardNotEmpty
	} else if err == nil && !applied.Covers(snapshot.Vector) {
		snapshot.Data = n.waitForRestoreTurn(file)
		n.capacity.recordShortage(n.options.Self.ID, findShortage(n.measureResources()), n.options.Meta.Current().Map.ListReadableShards(n.options.Self.ID))
		if err := n.capacity.checkRestore(id); err != nil {
			return errors.Join(err, snapshot.Data.Close())
		}
		err = errClosed
		n.update(func(now time.Duration) { err = n.machine.Restore(now, snapshot, progress.LatestWrite) })
		if err == nil {
			return nil // The machine owns the file.
		}
	}
	return errors.Join(err, snapshot.Data.Close())
}

// restoreTurnTimeout is well below the timeout of an upload's call.
const restoreTurnTimeout = 20 * time.Second

// waitForRestoreTurn waits until the previous shard is installed, so that the node's resources include it.
// Closing the result closes file and ends the turn.
func (n *Node) waitForRestoreTurn(file *os.File) io.ReadCloser {
	select {
	case n.restoreTurn <- struct{}{}:
		return restoredFile{file, sync.OnceFunc(func() { <-n.restoreTurn })}
	case <-time.After(restoreTurnTimeout):
	case <-n.ctx.Done():
	}
	return file
}

type restoredFile struct {
	*os.File
	endTurn func()
}

func (f restoredFile) Close() error {
	defer f.endTurn()
	return f.File.Close()
}
