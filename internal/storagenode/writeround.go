package storagenode

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// maxRoundSkew is how long the first writes of a round wait for those of other routers.
const maxRoundSkew = 2 * time.Millisecond

// writeRound holds the routers that took part in this round of writes or in the previous one.
type writeRound struct{ arrivals []roundArrival }

type roundArrival struct {
	router    shardmap.NodeID
	arrivedAt time.Duration
}

// recordArrival returns the PushDelay of a write, which is 0 once every router of the previous round has been heard again.
func (r *writeRound) recordArrival(router shardmap.NodeID, now time.Duration) (pushDelay time.Duration) {
	r.arrivals = slices.DeleteFunc(r.arrivals, func(a roundArrival) bool {
		return a.router == router || now-a.arrivedAt > storageapi.MaxWriteRoundInterval+maxRoundSkew
	})
	r.arrivals = append(r.arrivals, roundArrival{router, now})
	if now-r.arrivals[0].arrivedAt > maxRoundSkew {
		return maxRoundSkew
	}
	return 0
}
