package router

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

func TestReplyToAnOutdatedCutoffIsStale(t *testing.T) {
	changedAt := time.Unix(2e9, 0)
	sent := storageapi.QueryReply{Coverage: stream.Coverage{Serving: shard.SetOf(3)}, RetentionChangedAt: changedAt.UnixMicro()}
	for age, isStale := range map[time.Duration]bool{500 * time.Millisecond: false, 2 * time.Second: true} {
		var reply storageapi.QueryReply
		if err := reply.Decode(sent.AppendTo(nil)); err != nil {
			t.Fatal(err)
		}
		markOutdatedReply(&reply, changedAt.Add(age), false)
		if reply.Coverage.Stale.Contains(3) != isStale {
			t.Errorf("%v after the change: shard 3 is stale: %t, expected %t", age, !isStale, isStale)
		}
	}
}
