package storagenode

import (
	"errors"
	"io"
	"os"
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
		if err := n.capacity.checkRestore(id); err != nil {
			return errors.Join(err, file.Close())
		}
		err = errClosed
		n.update(func(now time.Duration) { err = n.machine.Restore(now, snapshot, progress.LatestWrite) })
		if err == nil {
			return nil // The machine owns the file.
		}
	}
	return errors.Join(err, file.Close())
}
