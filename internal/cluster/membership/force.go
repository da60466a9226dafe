package membership

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// downCheckTimeout counts from the arrival of a change. It exceeds the liveness timeout of a small cluster, and leaves time for the commit.
const downCheckTimeout = 5500 * time.Millisecond

// checkNodeIsDown returns an *api.Error if the node id, which has missed one report, is reached by one of
// witnesses, or if its last poll has not expired by deadline. Its disk must then not be given up.
func (s *Service) checkNodeIsDown(id shardmap.NodeID, witnesses []shardmap.NodeID, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(s.ctx, deadline)
	defer cancel()
	var isReached atomic.Bool
	var calls sync.WaitGroup
	for _, witness := range witnesses {
		calls.Go(func() {
			var unreachable []shardmap.NodeID
			if meta.CallJSON(ctx, s.options.Transport, witness, methodCheckLinks, []shardmap.NodeID{id}, &unreachable) == nil && !slices.Contains(unreachable, id) {
				isReached.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	hasPolled := func() bool { return s.options.Meta.ListLiveNodes()[id].ID != "" }
	for ctx.Err() == nil && hasPolled() {
		concurrency.Sleep(ctx, planInterval/5)
	}
	if isReached.Load() || hasPolled() {
		return api.Errorf(api.CodeMembershipConflict, "node %s does not answer the schema leader %s, but has run within the last %v, so its disk was not given up; "+
			"repeat the command once the node answers, or has been stopped for that long", id, s.options.Meta.VoterStatus().Leader, s.options.Meta.LivenessTimeout())
	}
	return nil
}
