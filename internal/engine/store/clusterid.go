package store

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/feeddb/feeddb/internal/model/hlc"
)

// ReadClusterID returns the cluster id in the header of the store in directory, without changing the store.
// It returns "" if there is no store or no readable header. Open reports the reason.
func ReadClusterID(directory string) string {
	s := &Store{storeState: storeState{options: Options{Directory: directory}}}
	s.options.applyDefaults()
	s.logger = s.options.Logger
	s.connectParts()
	path := s.joinPath("pebble")
	if description, err := pebble.Peek(path, s.options.FS); err != nil || !description.Exists {
		return ""
	}
	config := s.newDatabaseConfig()
	config.FS, config.ReadOnly, config.DisableConsistencyCheck, config.DisableTableStats = s.options.FS, true, true, true
	database, err := pebble.Open(path, config)
	if err != nil {
		return ""
	}
	defer database.Close()
	saved, _ := readHeader(database)
	return saved.Catalog.ComputeClusterID()
}

func (c *collectionSet) checkClusterID(source header) error {
	own, received := cmp.Or(c.Catalog().ComputeClusterID(), c.options.Catalog.ComputeClusterID()), source.Catalog.ComputeClusterID()
	if own != "" && received != "" && received != own {
		return fmt.Errorf("the data belongs to cluster %s, but this node belongs to cluster %s", received, own)
	}
	return nil
}

// FindLatestLoadedWrite returns the highest stamp of a register that the store has loaded from its disk or from a snapshot.
func (s *Store) FindLatestLoadedWrite() (latest hlc.Timestamp) {
	for _, state := range s.shards {
		state.mutex.Lock()
		latest = max(latest, state.latestLoadedWrite)
		state.mutex.Unlock()
	}
	return latest
}
