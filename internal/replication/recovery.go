package replication

import (
	"errors"
	"fmt"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// ErrStoreBehindLog means that entries are neither in the store nor in the log.
var ErrStoreBehindLog = errors.New("the store is older than the start of the log")

// Recover rebuilds positions from one record of the log. Records must arrive in order.
func (m *Machine) Recover(location wal.Location, record []byte) error {
	m.log.recordRecovered(location)
	reader := codec.NewReader(record)
	var next item
	for next.read(reader) {
		switch next.kind {
		case itemRun:
			if !next.run.isWellFormed() {
				reader.Failf("run of shard %d does not hold its %d entries", next.run.Shard(), next.run.count)
			}
			stream := m.replicas.findOrCreate(next.run.slot).getStream(next.run.origin)
			stream.recoverRun(&next.run, location)
			stream.applied = stream.committed
			if next.run.count == 0 {
				stream.replicatedFloor = max(stream.replicatedFloor, next.run.after)
			}
		case itemReplica:
			replica := m.replicas.findOrCreate(next.slot)
			if next.flags&replicaHorizon != 0 {
				replica.remoteHorizon = max(replica.remoteHorizon, int64(next.joinEpoch))
				continue
			}
			if next.flags&replicaCreated != 0 {
				replica.streams, replica.origins, replica.remoteHorizon = nil, nil, 0
			}
			replica.isLogged, replica.joinEpoch, replica.isInitialized = true, next.joinEpoch, next.flags&replicaInitialized != 0
		case itemNode:
			m.timekeeper.clock.Observe(next.clock)
			m.reclaimer.promise.recordDurable(next.rejectBefore)
			m.reclaimer.recordSavedTime(next.clock)
		}
	}
	if err := reader.Err(); err != nil {
		return &wal.CorruptionError{Location: location, Reason: err.Error()}
	}
	return nil
}

// RecoverApplied records the store's durable version vector of one shard.
func (m *Machine) RecoverApplied(id shard.ID, applied stream.Vector) {
	if len(applied) > 0 {
		m.replicas.findOrCreate(newSlot(id, shardmap.KindFull)).adoptCheckpoint(applied)
	}
}

// PlanRecovery ends the recovery, and selects the entries that the log holds and the store lacks.
func (m *Machine) PlanRecovery() (*ReadPlan, error) {
	m.diskVerifier.markReplicasUnverified()
	plan := &ReadPlan{Size: m.options.FetchSize}
	for _, replica := range m.replicas.all {
		if !replica.isFull() || replica.isRemoved() {
			continue
		}
		for _, stream := range replica.streams {
			if stream.checkpointed < stream.floor {
				return nil, fmt.Errorf("%w: shard %d stream %016x is applied up to %d and logged after %d",
					ErrStoreBehindLog, replica.slot.shard(), stream.origin, stream.checkpointed, stream.floor)
			}
			plan.add(stream, replica.slot, stream.checkpointed, stream.committed)
		}
	}
	return plan, nil
}
