package meta

import (
	"errors"
	"os"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// The shard map of a restored directory may list pairs that have since been removed, and whose writes no freshness proof covers.
// Its content cannot show that, but its file can: a backup tool creates the file anew and keeps its modification time.
// A tool that resets modification times changes that of the marker file instead.

const markerFileName = "marker"

var markerTime = time.Unix(1_000_000_000, 0)

func (c *Cache) hasChangedMarker() bool {
	info, err := os.Stat(c.getPath(markerFileName))
	return err == nil && !info.ModTime().Equal(markerTime)
}

// resetMarker leaves no file unless the file system has stored markerTime. A node works without one.
func (c *Cache) resetMarker() {
	path := c.getPath(markerFileName)
	if info, err := os.Stat(path); err == nil && info.ModTime().Equal(markerTime) {
		return
	}
	temporaryPath := path + ".tmp"
	err := errors.Join(os.WriteFile(temporaryPath, nil, 0o600), os.Chtimes(temporaryPath, time.Time{}, markerTime), os.Rename(temporaryPath, path))
	if c.hasChangedMarker() {
		err = errors.Join(err, os.Remove(path))
	}
	if err != nil {
		c.options.Logger.Warn("cannot write the marker file", "path", path, "error", err)
	}
}

// minCopyDelay exceeds the rounding of a file's times.
const minCopyDelay = time.Second

func isCopiedFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && readCreationTime(path).Sub(info.ModTime()) > minCopyDelay
}

// IsUnconfirmedCopy reports whether the node started from a copy of its State, and has since heard only
// from a minority of the storage nodes, which all did the same. It must then acknowledge no write.
func (c *Cache) IsUnconfirmedCopy() bool { return c.isUnconfirmedCopy.Load() }

// saveState keeps the file recognizable as an unconfirmed copy after a restart. The caller holds the mutex.
func (c *Cache) saveState(data []byte) error {
	path := c.getPath(stateFileName)
	if err := writeFile(path, data); err != nil || !c.IsUnconfirmedCopy() {
		return err
	}
	return os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour))
}

// confirmCopy reports whether IsUnconfirmedCopy was true. It rewrites the file, so that the next start needs no confirmation.
func (c *Cache) confirmCopy() bool {
	defer c.retrySave()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasUnconfirmed := c.isUnconfirmedCopy.Swap(false)
	if wasUnconfirmed {
		c.resetMarker()
		c.isUnsaved.Store(true)
		c.options.Logger.Info("the restored shard map is confirmed")
	}
	return wasUnconfirmed
}

// pollCopyWitnesses polls the storage nodes, those of this region first, unless this node leads the voters.
func (s *Service) pollCopyWitnesses() {
	if s.IsLeader() {
		s.Cache().confirmCopy()
		return
	}
	for _, isLocal := range []bool{true, false} {
		for _, node := range s.Cache().listNodes() {
			if node.HasRole(shardmap.RoleStorage) && (node.Region == s.options.Self.Region) == isLocal {
				s.Cache().Refresh(node.ID)
			}
		}
	}
}

// recordCopyWitness is called once the Cache holds a State that is no older than that of witness.
func (s *Service) recordCopyWitness(witness shardmap.NodeID, isWitnessConfirmed bool) {
	storageCount, answeredCount, hasConfirmedWitness := 0, 0, false
	for _, node := range s.Cache().listNodes() {
		isConfirmedWitness := node.ID == witness && isWitnessConfirmed && hasPersistentDisk(node)
		hasConfirmedWitness = hasConfirmedWitness || isConfirmedWitness
		if node.HasRole(shardmap.RoleStorage) {
			storageCount++
			if s.hasAnswered(node.ID) {
				answeredCount++
			}
		}
	}
	if hasConfirmedWitness || 2*answeredCount > storageCount {
		s.Cache().confirmCopy()
	}
}

func (s *Service) hasAnswered(id shardmap.NodeID) bool {
	_, isPolled := s.polledNodes.Load(id)
	return isPolled || id == s.options.Self.ID
}
