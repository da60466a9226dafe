package bench

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// regionReactions connects one region's feeds with the hides and follows that are sent alone.
//
// Such a write must show in its viewer's next query. A random viewer's next query would come seconds
// later, and would rarely contain a random item, so it would prove nothing. Therefore the write reacts
// to a hit of a recent feed, and once it is acknowledged the region's next scheduled feed is that
// viewer's. The rate of queries does not change, and their viewers stay uniform.
type regionReactions struct {
	// shown is viewer<<32 | item for a recent feed to which no write has reacted, or noShownItem.
	shown atomic.Uint64
	// acknowledged holds the writes that no feed has checked yet.
	acknowledged chan ownWrite
}

// ownWrite is an acknowledged hide or follow.
type ownWrite struct {
	workload.Op
	endpoint       int
	acknowledgedAt time.Time
}

const noShownItem = math.MaxUint64

// newReactions returns the state of each endpoint's region.
func newReactions(topology *Topology) []*regionReactions {
	const maxUncheckedCount = 4096
	byRegion, byEndpoint := map[string]*regionReactions{}, []*regionReactions{}
	for _, endpoint := range topology.Endpoints {
		if byRegion[endpoint.Region] == nil {
			byRegion[endpoint.Region] = &regionReactions{acknowledged: make(chan ownWrite, maxUncheckedCount)}
			byRegion[endpoint.Region].shown.Store(noShownItem)
		}
		byEndpoint = append(byEndpoint, byRegion[endpoint.Region])
	}
	return byEndpoint
}

// offerFeed selects the first hit of a creator whom the viewer does not follow, so that either reaction changes the feed.
func (r *regionReactions) offerFeed(history *checker.History, query *workload.Query, hits []checker.Hit) {
	for position := 0; position < len(hits) && r.shown.Load() == noShownItem; position++ {
		if !history.HasFollowBoost(query, &hits[position]) {
			r.shown.Store(uint64(query.Viewer)<<32 | uint64(hits[position].Item))
		}
	}
}

// addAcknowledged drops op if the queue is full, as in a phase without standard feeds.
func (r *regionReactions) addAcknowledged(op ownWrite) {
	select {
	case r.acknowledged <- op:
	default:
	}
}

func (r *regionReactions) takeAcknowledged() (op ownWrite, ok bool) {
	select {
	case op = <-r.acknowledged:
		return op, true
	default:
		return op, false
	}
}

// drawReaction falls back to a random viewer and a popular item if no feed has been answered since the last call.
func (t *trial) drawReaction(endpoint int, next *request) workload.Op {
	if shown := t.reactions[endpoint].shown.Swap(noShownItem); shown != noShownItem {
		return t.workload.DrawReaction(&next.random, uint32(shown>>32), uint32(shown))
	}
	return t.workload.DrawReaction(&next.random, t.workload.DrawViewer(&next.random, t.Partition), t.workload.DrawPopularItem(&next.random, next.scheduled))
}

// followOwnWrite replaces a standard feed by that of a viewer who has just written, if there is one.
func (t *trial) followOwnWrite(endpoint int, drawn *drawnQuery) {
	if op, ok := t.reactions[endpoint].takeAcknowledged(); ok {
		drawn.query.Viewer, drawn.query.Interests, drawn.ownWrite = op.Entity, t.workload.Interests(op.Entity), new(op)
	}
}

// reactToFeed checks a correct answer for its viewer's own write, or else offers it for a reaction.
func (t *trial) reactToFeed(w *worker, attempt *queryAttempt) {
	if attempt.ownWrite == nil {
		t.reactions[w.endpoint].offerFeed(t.history, &attempt.query, attempt.answer.Hits)
		return
	}
	isChecked, err := t.history.CheckOwnWrite(&attempt.query, &attempt.answer, &attempt.ownWrite.Op)
	w.request.phase.updateMeasurements(w.sender.recorderIndex, func(m *measurements) {
		m.Writes.ReadBack += countIf(isChecked)
		if err != nil {
			m.Writes.NotReadBack++
			m.VisibilityErrors = appendExamples(m.VisibilityErrors, t.describeMissedWrite(w.endpoint, attempt, err))
		}
	})
}

func (t *trial) describeMissedWrite(endpoint int, attempt *queryAttempt, err error) string {
	write, answer := attempt.ownWrite, &attempt.answer
	return fmt.Sprintf("%s: %v. %s had acknowledged that %v earlier. The viewer's shard is in remote_shards: %t. remote_shards %v, reasons %v, max_lag_ms %v, took_ms %v",
		t.topology.Endpoints[endpoint].Name, err, t.topology.Endpoints[write.endpoint].Name, attempt.sent.Sub(write.acknowledgedAt).Round(time.Microsecond),
		t.history.HasRemoteViewer(&attempt.query, answer), answer.RemoteShards, answer.Reasons, answer.MaxLagMs, answer.TookMs)
}
