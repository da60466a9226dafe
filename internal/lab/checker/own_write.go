package checker

import (
	"fmt"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// CheckOwnWrite verifies that a standard feed reflects a hide or follow of its viewer, which need not be settled.
// isChecked is false if the answer does not claim that the viewer's shard is current.
func (h *History) CheckOwnWrite(query *workload.Query, answer *Answer, op *workload.Op) (isChecked bool, err error) {
	if !answer.isCurrent(h.computeShard(workload.ViewerPrefix, query.Viewer)) {
		return false, nil
	}
	for position := range answer.Hits {
		switch hit := &answer.Hits[position]; {
		case op.Kind == workload.OpAddHidden && hit.Item == op.Element:
			return true, fmt.Errorf("hit v%d: viewer u%d has hidden the item", hit.Item, op.Entity)
		case op.Kind == workload.OpFollow && hit.Creator == op.Element && !h.HasFollowBoost(query, hit):
			return true, fmt.Errorf("hit v%d lacks the follow boost, although viewer u%d has followed creator c%d", hit.Item, op.Entity, op.Element)
		}
	}
	return true, nil
}

// HasRemoteViewer reports whether answer names the shard of the query's viewer as read from another region.
func (h *History) HasRemoteViewer(query *workload.Query, answer *Answer) bool {
	return containsSorted(answer.RemoteShards, h.computeShard(workload.ViewerPrefix, query.Viewer))
}

// HasFollowBoost reports whether a hit of a standard feed is scored as that of a followed creator.
func (h *History) HasFollowBoost(query *workload.Query, hit *Hit) bool {
	return isNear(hit.Score-query.ComputeBaseScore(hit.Counters, h.workload.CreatedAtMs(hit.Item)), workload.FollowBoost)
}
