package store

import (
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// RestoredProgress describes the writes that a snapshot of another cluster holds.
type RestoredProgress struct {
	Vector      stream.Vector
	LatestWrite hlc.Timestamp // The highest stamp of any register or set element.
}

// adaptRecord adds the record that decoder has just checked to progress, and returns the value to store.
// The other cluster's clocks may have been ahead, so its horizon and eviction time are limited to this cluster's time.
func (s *snapshotter) adaptRecord(decoder *snapshotDecoder, space keyspace, value []byte, progress *RestoredProgress) []byte {
	switch space {
	case keyspaceMetadata:
		adapted, limit := decoder.metadata, s.options.Now().Add(-evictionDelay).UnixMilli()
		adapted.horizon, adapted.sweptHorizon, adapted.evictedAsOf = min(adapted.horizon, limit), min(adapted.sweptHorizon, limit), min(adapted.evictedAsOf, limit)
		progress.Vector = adapted.applied
		return adapted.appendTo(nil)
	case keyspaceEntity:
		progress.LatestWrite = max(progress.LatestWrite, decoder.entities.entity.FindLatestWrite())
	case keyspaceSet, keyspaceArchive:
		cursor := crdt.Set(value).NewCursor()
		for cursor.Next() {
			progress.LatestWrite = max(progress.LatestWrite, cursor.Stamp.Timestamp)
		}
	}
	return value
}
