package follower

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/uptime"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func TestReaderEvictsOnlyByTheTimeOfACurrentSource(t *testing.T) {
	reader, wrongTime := &Follower{uptime: uptime.Start()}, time.Now().Add(48*time.Hour)
	reader.adoptTime(&pullReply{wallTime: time.Now(), proofs: []shardProof{{}}})
	reader.adoptTime(&pullReply{wallTime: wrongTime})
	if safeTime, isConfirmed := reader.getSafeTime(); !isConfirmed || time.Until(safeTime) > time.Minute {
		t.Errorf("getSafeTime = %v, %t after a restart of the source, expected its earlier time", safeTime, isConfirmed)
	}
	reader.adoptTime(&pullReply{wallTime: wrongTime, proofs: []shardProof{{lag: stream.UnknownLag}}})
	if _, isConfirmed := reader.getSafeTime(); isConfirmed {
		t.Error("the time of a source with only stale shards is confirmed")
	}
}
