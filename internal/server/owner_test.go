package server

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

var ownCatalog, foreignCatalog = &schema.Catalog{Version: 1, Secret: shard.Secret{1}}, &schema.Catalog{Version: 9, Secret: shard.Secret{2}}

// createDataDirectory returns a directory without owner files, as versions 0.1.0 and 0.2.0 leave it.
func createDataDirectory(t *testing.T, storeName string, storeCatalog *schema.Catalog) string {
	directory := t.TempDir()
	cache, err := meta.OpenCache(meta.CacheOptions{Directory: filepath.Join(directory, metaDirectoryName)})
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, cache.Install(&meta.State{Version: 1, Catalog: ownCatalog, Map: &shardmap.Map{}}))
	opened, err := store.Open(store.Options{Directory: filepath.Join(directory, storeName), ShardCount: 1, Catalog: storeCatalog})
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, errors.Join(opened.DropShard(0), opened.Close())) // The first change saves the header.
	return directory
}

func readAllFiles(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	assertion.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

func expectErrorWithNames(t *testing.T, err error, first, second string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), first) || !strings.Contains(err.Error(), second) {
		t.Errorf("error = %v, expected one that names %s and %s", err, first, second)
	}
}

func TestStoreOfAnotherClusterIsRefusedUnchanged(t *testing.T) {
	for _, name := range []string{"store", readerDirectoryName} {
		if clusterID, err := readClusterID(createDataDirectory(t, name, ownCatalog), "a-1"); err != nil || clusterID != ownCatalog.ComputeClusterID() {
			t.Errorf("readClusterID with the cluster's own %s = %q, %v", name, clusterID, err)
		}
		directory := createDataDirectory(t, name, foreignCatalog)
		contents := readAllFiles(t, directory)
		_, err := readClusterID(directory, "a-1")
		expectErrorWithNames(t, err, ownCatalog.ComputeClusterID(), foreignCatalog.ComputeClusterID())
		if !maps.Equal(contents, readAllFiles(t, directory)) {
			t.Errorf("readClusterID changed the directory with the foreign %s", name)
		}
		_, err = store.Open(store.Options{Directory: filepath.Join(directory, name), ShardCount: 1, Catalog: ownCatalog})
		expectErrorWithNames(t, err, ownCatalog.ComputeClusterID(), foreignCatalog.ComputeClusterID())
		if errors.Is(err, store.ErrCorrupt) {
			t.Errorf("Open = %v, which would make the node discard the store", err)
		}
	}
}

func TestDirectoryWithAnotherOwnerIsRefused(t *testing.T) {
	directory, own := createDataDirectory(t, "store", ownCatalog), meta.Owner{ClusterID: ownCatalog.ComputeClusterID(), NodeID: "a-1"}
	for _, name := range []string{"meta", "log", "store", "reader"} {
		path := filepath.Join(directory, name)
		checkOwner := func(owner meta.Owner) error {
			assertion.RequireNoError(t, errors.Join(os.MkdirAll(path, 0o700), meta.WriteOwner(path, owner)))
			_, err := readClusterID(directory, own.NodeID)
			return err
		}
		expectErrorWithNames(t, checkOwner(meta.Owner{ClusterID: own.ClusterID, NodeID: "b-1"}), "a-1", "b-1")
		expectErrorWithNames(t, checkOwner(meta.Owner{ClusterID: "staging", NodeID: own.NodeID}), own.ClusterID, "staging")
		assertion.RequireNoError(t, checkOwner(own))
	}
}

func TestLogOfAnOldVersionBesideAMarkedStoreIsRefused(t *testing.T) {
	directory := createDataDirectory(t, storeDirectoryName, ownCatalog)
	logPath, storePath := filepath.Join(directory, logDirectoryName), filepath.Join(directory, storeDirectoryName)
	createLog := func() {
		log, err := wal.Open(wal.Options{FS: vfs.Default, Directory: logPath}, nil)
		assertion.RequireNoError(t, err)
		assertion.RequireNoError(t, log.Close())
	}
	createLog()
	assertion.RequireNoError(t, checkLogMatchesStore(directory))
	assertion.RequireNoError(t, meta.WriteOwner(storePath, meta.Owner{ClusterID: ownCatalog.ComputeClusterID(), NodeID: "a-1"}))
	expectErrorWithNames(t, checkLogMatchesStore(directory), logPath, storePath)

	// The node starts without a log, and restarts before it has marked the new one.
	assertion.RequireNoError(t, errors.Join(os.RemoveAll(logPath), checkLogMatchesStore(directory)))
	createLog()
	assertion.RequireNoError(t, checkLogMatchesStore(directory))
}
