package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/store"
)

const (
	metaDirectoryName   = "meta"
	logDirectoryName    = "log"
	storeDirectoryName  = "store"
	readerDirectoryName = "reader"
	// viewerCopyDirectoryName has no owner. The node deletes a copy of another cluster, and drops the shards of another node.
	viewerCopyDirectoryName = "viewers"
)

// ownedDirectoryNames lists the parts of a data directory that record their meta.Owner. Each may be a volume of its own.
// They are marked in this order, so a marked store has a marked log.
var ownedDirectoryNames = []string{metaDirectoryName, logDirectoryName, storeDirectoryName, readerDirectoryName}

// readClusterID returns the cluster id of a data directory, or "" if it has none. It fails
// if a part of it belongs to another node than self, or two parts to different clusters. It changes nothing.
func readClusterID(dataDirectory string, self shardmap.NodeID) (string, error) {
	clusterIDs, err := meta.ReadClusterIDs(filepath.Join(dataDirectory, metaDirectoryName))
	if err != nil {
		return "", err
	}
	for _, name := range ownedDirectoryNames {
		path := filepath.Join(dataDirectory, name)
		switch owner, err := meta.ReadOwner(path); {
		case err != nil:
			return "", err
		case owner.NodeID == "":
			clusterIDs[path] = store.ReadClusterID(path)
		case owner.NodeID != self:
			return "", newWrongDirectoryError(dataDirectory, fmt.Errorf("%s belongs to node %s of cluster %s, but this is node %s", path, owner.NodeID, owner.ClusterID, self))
		default:
			clusterIDs[path] = owner.ClusterID
		}
	}
	maps.DeleteFunc(clusterIDs, func(_, clusterID string) bool { return clusterID == "" })
	clusterID, paths := "", slices.Sorted(maps.Keys(clusterIDs))
	for _, path := range paths {
		clusterID = clusterIDs[paths[0]]
		if clusterIDs[path] != clusterID {
			return "", newWrongDirectoryError(dataDirectory, fmt.Errorf("%s belongs to cluster %s, but %s belongs to cluster %s", paths[0], clusterID, path, clusterIDs[path]))
		}
	}
	return clusterID, nil
}

// checkLogMatchesStore refuses a log without an owner beside a store with one. A log holds no cluster id, and versions 0.1.0 and 0.2.0 marked none.
// If the log is empty, it unmarks the store, because the node is about to write a new one.
func checkLogMatchesStore(dataDirectory string) error {
	logPath, storePath := filepath.Join(dataDirectory, logDirectoryName), filepath.Join(dataDirectory, storeDirectoryName)
	if !meta.HasOwnerFile(storePath) || meta.HasOwnerFile(logPath) {
		return nil
	}
	if segments, err := fs.Glob(os.DirFS(logPath), "*.log"); len(segments) == 0 {
		return errors.Join(err, meta.RemoveOwner(storePath))
	}
	return newWrongDirectoryError(dataDirectory, fmt.Errorf("%s has no owner file and %s has one, so they are from different data directories", logPath, storePath))
}

func newWrongDirectoryError(dataDirectory string, cause error) error {
	return fmt.Errorf("refused the data directory %s: %w; start the node on its own data directory, or on an empty one", dataDirectory, cause)
}

// startOwnerRecording marks the parts of the data directory as this node's, once its cluster id is confirmed.
func (n *node) startOwnerRecording(ctx context.Context) error {
	var recording sync.WaitGroup
	n.addCloser(func() error { recording.Wait(); return nil })
	recording.Go(func() {
		select {
		case <-n.meta.Cache().Confirmed():
			n.recordOwner()
		case <-ctx.Done():
		}
	})
	return nil
}

func (n *node) recordOwner() {
	for _, name := range ownedDirectoryNames {
		path := filepath.Join(n.config.DataDirectory, name)
		if _, err := os.Stat(path); err != nil {
			continue
		}
		if err := meta.WriteOwner(path, meta.Owner{ClusterID: n.meta.Cache().ClusterID(), NodeID: n.config.Self.ID}); err != nil {
			n.logger.Warn("cannot record the owner of a directory; the next start tries again", "path", path, "error", err)
			return
		}
	}
}
