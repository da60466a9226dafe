package storagenode

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// snapshotSpaceFactor is the peak use of a shard's copy, as a multiple of its size: the disk holds the
// snapshot and the tables that are built from it, and memory holds the buffers of the index build.
const snapshotSpaceFactor = 2

// getDataBytes omits the log, because that may be kept for a dead node until the copies are complete.
func (r *resource) getDataBytes() int64 { return r.Used - r.reusableBytes - r.logBytes }

// areCopiesBlocked reports whether the node lacks the room for a new shard.
func areCopiesBlocked(resources []resource) bool {
	return slices.ContainsFunc(resources, func(r resource) bool { return r.lacksSnapshotSpace || r.getDataBytes() >= r.getSignalLimit() })
}

// computeCopyLimit returns the number of new shards that a node with storedShardCount shards may copy at a time: as many of
// their mean size as fit below signalLimitPercent. That mean includes caches and buffers, so it never lowers the limit below 1.
func computeCopyLimit(resources []resource, storedShardCount int) int {
	if areCopiesBlocked(resources) {
		return 0
	}
	limit := int64(math.MaxInt)
	for _, r := range resources {
		if storedShardCount == 0 || r.getDataBytes() >= r.getDataLimit() {
			return 1
		}
		copyBytes := snapshotSpaceFactor * max(r.getDataBytes()/int64(storedShardCount), 1)
		limit = min(limit, (r.getSignalLimit()-r.Used)/copyBytes)
	}
	return int(max(limit, 1))
}

// updateCopyLimit passes the last measurement to the Machine. The caller is in Node.update.
func (n *Node) updateCopyLimit() {
	n.machine.SetCopyLimit(computeCopyLimit(*n.capacity.resources.Load(), n.machine.CountStoredShards()))
}

// spaceCheckingWriter fails a download once the disk could not hold the tables of the snapshot too.
// A failed installation, unlike a failed download, stops the node.
type spaceCheckingWriter struct {
	node      *Node
	file      io.Writer
	sizeBytes int64
}

func (w *spaceCheckingWriter) Write(chunk []byte) (int, error) {
	requiredBytes := snapshotSpaceFactor * (w.sizeBytes + int64(len(chunk)))
	if _, freeBytes, isKnown := w.node.readDiskSpace(); isKnown && freeBytes+w.sizeBytes <= requiredBytes {
		w.node.capacity.snapshotSpaceBytes.Store(requiredBytes)
		return 0, fmt.Errorf("the snapshot and its tables need at least %d bytes of disk space, but only %d are free", requiredBytes, freeBytes+w.sizeBytes)
	}
	w.sizeBytes += int64(len(chunk))
	return w.file.Write(chunk)
}

// checkRestore refuses a shard of a backup if one of its replicas has reached signalLimitPercent.
func (c *capacity) checkRestore(id shard.ID) error {
	for _, current := range c.listShortages() {
		if current.RefusedGrowth <= store.GrowthSignal && current.shards.Contains(id) {
			return api.Errorf(current.Code, "a replica of shard %d has reached %d%% of its memory or disk limit; raise that limit or add nodes, and restore again", id, signalLimitPercent)
		}
	}
	return nil
}

// HasRoomForViewerCopy reports whether the node, with a viewer copy of diskBytes, is still some way from refusing new data.
func (n *Node) HasRoomForViewerCopy(diskBytes int64) bool {
	if n.options.DiskLimitBytes == 0 { // The copy has lowered the free space already.
		diskBytes = 0
	}
	resources := *n.capacity.resources.Load()
	return resources[0].hasSpareRoom(0) && resources[1].hasSpareRoom(diskBytes)
}

func (r *resource) hasSpareRoom(sizeBytes int64) bool {
	const marginPercent = 2
	return min(r.getHeadroom(), r.Usable-r.Used-r.mergeBytes)-sizeBytes > r.Usable/100*marginPercent
}
