package audit

import (
	"net/http"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// hide is the only attempt to add one item to a viewer's set.
type hide struct {
	*history.Event
	item string
}

func (h hide) isAcknowledgedBefore(r *read) bool {
	return h.Exchange.Status == http.StatusOK && h.End < r.Start
}

// checkHides takes the items from the history of the collection with weights.
func (a *auditor) checkHides(exchanges map[history.Kind][]*history.Event, opsByID weightsHistory) {
	hidesByViewer := map[string][]hide{}
	for _, event := range exchanges[history.KindWriteHide] {
		var request api.WriteRequest
		a.decodeBody(event, event.Exchange.Request, &request)
		for _, op := range request.Ops {
			for _, item := range op.Add[history.FieldHidden] {
				hidesByViewer[op.ID] = append(hidesByViewer[op.ID], hide{event, item})
			}
		}
	}
	items := opsByID.listItems()
	for _, event := range exchanges[history.KindQueryHides] {
		r := &read{Event: event}
		if !a.decodeQuery(r) {
			continue
		}
		a.assert(AnswerFormat, r.ViewerMissing == r.isMissing(a.computeShard(r.request.Viewer.ID)), event, "viewer_missing is %t with missing_shards %v", r.ViewerMissing, r.MissingShards)
		for _, item := range items {
			a.checkHiddenItem(r, item, hidesByViewer[r.request.Viewer.ID])
		}
	}
}

// checkHiddenItem checks a page that has room for all items. That of a missing viewer hides none.
func (a *auditor) checkHiddenItem(r *read, item *weightsOp, hides []hide) {
	isShown := slices.ContainsFunc(r.Hits, func(hit api.Hit) bool { return hit.ID == item.ID })
	isNamed := func(id string) bool {
		return r.isMissing(a.computeShard(id)) || slices.Contains(r.StaleShards, a.computeShard(id))
	}
	index := slices.IndexFunc(hides, func(sent hide) bool { return sent.item == item.ID && sent.Start < r.End })
	if index < 0 || r.ViewerMissing {
		if item.isSettled(r.Event) && !isNamed(item.ID) {
			a.assert(Ranking, isShown, r.Event, "%s is absent, although the answer has no hide of it", item.ID)
		}
		return
	}
	switch sent := hides[index]; {
	case !sent.isAcknowledgedBefore(r), isNamed(r.request.Viewer.ID):
	case sent.End+history.StalenessBound < r.Start:
		a.assert(Freshness, !isShown, r.Event, "the page shows %s, whose hide was acknowledged at %s", item.ID, formatTime(sent.End))
	case sent.Exchange.Region == r.Exchange.Region && a.keepsLookupsInRegion(r.Exchange.Region, sent.Start, r.End):
		a.assert(ReadYourWrites, !isShown, r.Event, "the page shows %s, whose hide its region acknowledged at %s", item.ID, formatTime(sent.End))
	}
}
