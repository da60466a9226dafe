package storagenode

import (
	"encoding/json"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	// A node refuses store.GrowthData from dataLimitPercent of a usable resource, and store.GrowthSignal too from
	// signalLimitPercent. The rest is for index builds, compactions, caches and the writes of the other side of a split.
	dataLimitPercent   = 75
	signalLimitPercent = 90
	// maxDiskReserveBytes of free space do not count as usable, or an eighth of a small disk.
	maxDiskReserveBytes = 256 << 20
	// While a peer is absent, mergeSpaceFactor times the log and the packs stays free. Two other sides of a split may each have written as much.
	mergeSpaceFactor = 2

	capacityInterval = 500 * time.Millisecond
	// shortageLifetime is how long a node's shortage holds after its last notice.
	shortageLifetime = 5 * capacityInterval
	// In each interval, reservedBytes falls by one part in reservationDecayDivisor, while the indexes take that memory.
	reservationDecayDivisor = 8
)

// resource is the memory or the disk of this node.
type resource struct {
	resourceusage.Usage
	name string
	code api.Code
	// reusableBytes is the part of Used that deletes have freed for new entities.
	reusableBytes int64
	// mergeBytes is the disk space that the merge with absent peers may take.
	mergeBytes int64
	// logBytes is the part of Used that the log and its packs take.
	logBytes int64
	// savedIndexBytes is the size of the saved indexes, which is no part of Used.
	savedIndexBytes int64
	// isInReserve is set if the file system has at most its reserve left.
	isInReserve bool
	// lacksSnapshotSpace is set if the file system has at most capacity.snapshotSpaceBytes left beside its reserve.
	lacksSnapshotSpace bool
	// peakBytes is the highest Used without headroom since Used was last below the data limit.
	peakBytes int64
}

func (r *resource) getDataLimit() int64 { return r.Usable / 100 * dataLimitPercent }

func (r *resource) getSignalLimit() int64 { return r.Usable / 100 * signalLimitPercent }

func (r *resource) getHeadroom() int64 { return r.getDataLimit() - (r.Used - r.reusableBytes) }

// isAtSignalLimit counts reusableBytes as used, since new entities of another size cannot reuse them. The process never
// returns them to the system, so a node that has regained headroom may stay above the limit, up to its former peak.
func (r *resource) isAtSignalLimit() bool {
	return r.Used >= r.getSignalLimit() && (r.Used-r.reusableBytes >= r.getSignalLimit() || r.Used >= min(r.peakBytes, r.Usable))
}

// updatePeak sets peakBytes from that of the previous measurement.
func (r *resource) updatePeak(previousBytes int64) {
	if r.getHeadroom() <= 0 {
		r.peakBytes = max(previousBytes, r.Used)
	} else if r.Used >= r.getDataLimit() {
		r.peakBytes = previousBytes
	}
}

// excludeSavedIndexes takes sizeBytes out of Used. The store deletes those files before the data needs their space,
// but it checks only once a second, and no write may be refused for them meanwhile.
func (r *resource) excludeSavedIndexes(sizeBytes int64) {
	r.Used, r.savedIndexBytes = r.Used-sizeBytes, sizeBytes
}

// shortage says what a node cannot take. It is the body of methodShortage, as JSON.
type shortage struct {
	Code api.Code `json:"code"` // Empty if there is no shortage.
	// RefusedGrowth is the lowest class that is refused.
	RefusedGrowth store.Growth `json:"refused_growth"`
	// RefusesRemovals extends the refusal of store.GrowthNone to deletes and purges.
	RefusesRemovals bool `json:"refuses_removals,omitempty"`
	// BlocksCopies is set, with or without Code, if the node copies no new shard.
	BlocksCopies bool `json:"blocks_copies,omitempty"`

	shards    shard.Set
	expiresAt time.Time
}

func (s *shortage) refusesImpact(impact store.Impact) bool {
	return impact.Growth >= s.RefusedGrowth && (!impact.IsRemoval || s.RefusesRemovals)
}

func findShortage(resources []resource) (worst shortage) {
	for _, r := range resources { // Every op takes room in the log, whatever it adds to the data.
		if lacksMergeSpace := r.mergeBytes > 0 && r.mergeBytes >= r.Usable-r.Used; lacksMergeSpace || r.isInReserve {
			return shortage{Code: r.code, RefusedGrowth: store.GrowthNone, RefusesRemovals: lacksMergeSpace}
		}
	}
	for _, r := range resources {
		if r.isAtSignalLimit() {
			return shortage{Code: r.code, RefusedGrowth: store.GrowthSignal}
		}
		if r.getHeadroom() <= 0 {
			worst = shortage{Code: r.code, RefusedGrowth: store.GrowthData}
		}
	}
	return worst
}

// capacity holds the node's resources, and its own and its peers' shortages. A replica applies whatever
// its peers admit, so an origin refuses growth for every replica that it hears from.
type capacity struct {
	resources atomic.Pointer[[]resource] // Memory first.
	// reservedBytes is the memory that the indexes may still take for admitted ops.
	reservedBytes atomic.Int64
	hasAbsentPeer atomic.Bool // As of the last tick.
	// snapshotSpaceBytes is the free disk space that an aborted download needs, until the next download starts.
	snapshotSpaceBytes atomic.Int64
	measurementMutex   sync.Mutex // Orders the stores to resources.
	stagingMutex       sync.Mutex // Held from the check of the space for a snapshot's tables until they are written.

	mutex     sync.Mutex
	shortages map[shardmap.NodeID]shortage // Guarded by mutex.
}

func (c *capacity) recordShortage(node shardmap.NodeID, recorded shortage, shards shard.Set) {
	recorded.shards, recorded.expiresAt = shards, time.Now().Add(shortageLifetime)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.shortages == nil {
		c.shortages = map[shardmap.NodeID]shortage{}
	}
	c.shortages[node] = recorded
}

func (c *capacity) listShortages() (current []shortage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for node, recorded := range c.shortages {
		if !time.Now().Before(recorded.expiresAt) {
			delete(c.shortages, node)
		} else if recorded.Code != "" {
			current = append(current, recorded)
		}
	}
	return current
}

func (c *capacity) listBlockedNodes() (nodes []shardmap.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for node, recorded := range c.shortages {
		if recorded.BlocksCopies && time.Now().Before(recorded.expiresAt) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (c *capacity) getMemory() *resource { return &(*c.resources.Load())[0] }

// getDiskHeadroom returns the bytes that the disk can take beside the saved indexes before it reaches a limit or lacks the space for a snapshot.
func (c *capacity) getDiskHeadroom() int64 {
	resources := c.resources.Load()
	if resources == nil { // The log is still being replayed.
		return store.UnmeasuredDiskHeadroom
	}
	disk := &(*resources)[1]
	return min(disk.getHeadroom(), disk.Usable-disk.Used-disk.mergeBytes-c.snapshotSpaceBytes.Load()) - disk.savedIndexBytes
}

// reserveMemory reserves sizeBytes if they fit below the data limit together with temporaryBytes. Those are
// not reserved, because index builds take turns.
func (c *capacity) reserveMemory(sizeBytes, temporaryBytes int64) bool {
	if c.reservedBytes.Add(sizeBytes)+temporaryBytes <= c.getMemory().getHeadroom() {
		return true
	}
	c.reservedBytes.Add(-sizeBytes)
	return false
}

func computeDiskReserve(totalBytes int64) int64 { return min(maxDiskReserveBytes, totalBytes/8) }

// readDiskSpace returns the size of the file system and its free space without the reserve. isKnown is false for one in memory.
func (n *Node) readDiskSpace() (totalBytes, freeBytes int64, isKnown bool) {
	space, err := n.options.FS.GetDiskUsage(n.options.Directory)
	totalBytes = int64(space.TotalBytes)
	return totalBytes, max(int64(space.AvailBytes)-computeDiskReserve(totalBytes), 0), err == nil && totalBytes > 0
}

func (n *Node) measureResources() []resource {
	n.capacity.measurementMutex.Lock()
	defer n.capacity.measurementMutex.Unlock()
	reusableBytes, storeBytes, savedIndexBytes := n.store.MeasureSpace()
	unlimited := resourceusage.Usage{Limit: math.MaxInt64, Usable: math.MaxInt64}
	memory, disk := unlimited, unlimited
	if n.options.ReadMemory != nil {
		memory = n.options.ReadMemory()
	}
	logBytes, mergeBytes := n.storage.LogSize()+n.storage.Packs().Size(), int64(0)
	disk.Used = storeBytes + logBytes
	if n.capacity.hasAbsentPeer.Load() {
		mergeBytes = mergeSpaceFactor * logBytes
	}
	totalBytes, freeBytes, isKnown := n.readDiskSpace()
	if isKnown {
		disk.Limit, disk.Usable = totalBytes, disk.Used+freeBytes
	}
	resources := []resource{
		{Usage: memory, name: "memory", code: api.CodeMemoryFull, reusableBytes: min(reusableBytes, memory.Used)},
		{
			Usage: disk.Restrict(n.options.DiskLimitBytes), name: "disk", code: api.CodeDiskFull, mergeBytes: mergeBytes, logBytes: logBytes,
			isInReserve: isKnown && freeBytes == 0, lacksSnapshotSpace: isKnown && freeBytes <= n.capacity.snapshotSpaceBytes.Load(),
		},
	}
	resources[1].excludeSavedIndexes(savedIndexBytes)
	if previous := n.capacity.resources.Load(); previous != nil {
		resources[0].updatePeak((*previous)[0].peakBytes)
	}
	n.capacity.resources.Store(&resources)
	return resources
}

// checkCapacity measures the resources, and announces a shortage or its end.
func (n *Node) checkCapacity(previous shortage) shortage {
	resources := n.measureResources()
	n.capacity.reservedBytes.Add(-n.capacity.reservedBytes.Load() / reservationDecayDivisor)
	current := findShortage(resources)
	current.BlocksCopies = areCopiesBlocked(resources)
	if current == (shortage{}) && previous == current {
		return current
	}
	previous.BlocksCopies = current.BlocksCopies // Only refusals are logged.
	if current != previous && current.Code == "" {
		n.options.Logger.Info("accepting new data again")
	} else if current != previous {
		n.options.Logger.Error("refusing new data", "code", current.Code, "memory_bytes", resources[0].Usage, "disk_bytes", resources[1].Usage)
	}
	self, shardMap := n.options.Self.ID, n.options.Meta.Current().Map
	n.capacity.recordShortage(self, current, shardMap.ListReadableShards(self))
	body, _ := json.Marshal(current) // It holds only a string and a number.
	isNotified := map[shardmap.NodeID]bool{self: true}
	for _, layout := range shardMap.Shards {
		if !layout.HasNode(self) {
			continue
		}
		for _, member := range layout.Members() {
			if peer := member.Node; member.Kind == shardmap.KindFull && !isNotified[peer] {
				isNotified[peer] = true
				_ = n.options.Transport.Send(peer, transport.ClassControl, methodShortage, body) // The next interval repeats it.
			}
		}
	}
	return current
}

// startCapacityChecks makes the first check before it returns.
func (n *Node) startCapacityChecks() {
	current := n.checkCapacity(shortage{})
	n.goroutines.Go(func() {
		for concurrency.WaitForTick(n.ctx, capacityInterval) {
			current = n.checkCapacity(current)
		}
	})
}

func (n *Node) handleShortage(request *transport.Request) {
	var received shortage
	if err := json.Unmarshal(request.Body, &received); err != nil {
		n.options.Logger.Warn("ignored a shortage notice", "from", request.From, "error", err)
		return
	}
	shards := n.options.Meta.Current().Map.ListReadableShards(request.From)
	if received.RefusedGrowth == store.GrowthNone { // The sender has no room for its log.
		n.update(func(time.Duration) { shards = shards.Union(n.machine.ListFailoverShards(request.From)) })
	}
	n.capacity.recordShortage(request.From, received, shards)
}

// checkSchema assesses the next version of a collection.
func (n *Node) checkSchema(request *transport.Request) error {
	var next schema.Collection
	if err := json.Unmarshal(request.Body, &next); err != nil {
		return fmt.Errorf("decode collection: %w", err)
	}
	result := storageapi.CheckSchemaReply{Indexed: n.store.ListIndexedDefinitions(next.ID)}
	memory, neededBytes := n.measureResources()[0], n.store.EstimateSchemaGrowth(&next)
	if headroom := max(memory.getHeadroom(), 0); neededBytes > headroom {
		result.Refusal = api.Errorf(api.CodeMemoryFull, "the new rank profiles and fields of collection %q need about %d MiB on node %s, which has %d MiB left below %d%% of its memory limit of %d MiB",
			next.Name, 1+neededBytes>>20, n.options.Self.ID, headroom>>20, dataLimitPercent, memory.Usable>>20)
	}
	reply, err := json.Marshal(result)
	if err == nil {
		request.Reply(reply)
	}
	return err
}
