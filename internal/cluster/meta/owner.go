package meta

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/cluster/meta/voter"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const ownerFileName = "owner"

// Owner names the cluster and the node that wrote a file or directory. An empty field is unknown.
type Owner struct {
	ClusterID string          `json:"cluster_id"`
	NodeID    shardmap.NodeID `json:"node_id"`
}

// ReadOwner returns what WriteOwner recorded in directory. A missing or corrupt file gives the zero value.
func ReadOwner(directory string) (owner Owner, err error) {
	data, err := readFile(filepath.Join(directory, ownerFileName), slog.New(slog.DiscardHandler))
	if data != nil {
		err = json.Unmarshal(data, &owner)
	}
	return owner, err
}

// WriteOwner records owner in directory, unless it is recorded there already.
func WriteOwner(directory string, owner Owner) error {
	if recorded, err := ReadOwner(directory); err != nil || recorded == owner {
		return err
	}
	data, err := json.Marshal(owner)
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(directory, ownerFileName), data)
}

// HasOwnerFile reports whether WriteOwner was called for directory, even if the file has since been damaged.
func HasOwnerFile(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, ownerFileName))
	return err == nil
}

// RemoveOwner durably undoes WriteOwner.
func RemoveOwner(directory string) error {
	return errors.Join(os.Remove(filepath.Join(directory, ownerFileName)), durable.SyncDirectory(vfs.Default, directory))
}

// ReadClusterIDs returns the cluster ids in the State and in the voter's record of a CacheOptions.Directory, by path. It changes nothing.
func ReadClusterIDs(directory string) (map[string]string, error) {
	clusterIDs := map[string]string{}
	for _, name := range []string{stateFileName, voterFileName} {
		path := filepath.Join(directory, name)
		data, err := readFile(path, slog.New(slog.DiscardHandler))
		if err != nil {
			return nil, err
		}
		if data != nil && name == voterFileName {
			data, err = voter.DecodeCommitted(data)
		}
		if err == nil {
			clusterIDs[path], err = decodeClusterID(data)
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	return clusterIDs, nil
}
