package audit

import (
	"cmp"
	"math"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const (
	deadlineSlack = 10 * time.Millisecond
	// crossRegionDeadline leaves time to reach a replica in any region.
	crossRegionDeadline = time.Second
	scoreTolerance      = 1e-9
)

var documentedReasons = []string{api.ReasonTimeout, api.ReasonNodeUnreachable, api.ReasonRegionUnreachable, api.ReasonCatchingUp,
	api.ReasonOverloaded, api.ReasonReplicationLag, api.ReasonSchemaNotReady, api.ReasonNodeError}

// read is a query, or an entity read expressed as a query for one id.
type read struct {
	*history.Event
	request api.QueryRequest
	api.QueryResponse
	// weight is that of the rank profile which scored the first hit. It must explain the other hits too.
	weight float64
}

func (r *read) getDeadline() time.Duration {
	return cmp.Or(time.Duration(r.request.DeadlineMS)*time.Millisecond, api.DefaultDeadline)
}

func (r *read) isMissing(shard int) bool { return slices.Contains(r.MissingShards, shard) }

func (a *auditor) checkRead(event *history.Event) {
	r, decode := &read{Event: event}, a.decodeQuery
	if event.Exchange.Kind == history.KindGetEntity {
		decode = a.decodeEntityRead
	}
	if !decode(r) {
		a.assert(Deadline, !a.isRouterRunning(event), event, "no answer: status %d %s%s", event.Exchange.Status, event.Exchange.Response, event.Exchange.Error)
		return
	}
	a.report.Reads++
	a.report.ReadsWithMissing += min(1, len(r.MissingShards))
	a.report.ReadsWithStale += min(1, len(r.StaleShards))
	a.countTopTierUse(r)
	candidates := a.listCandidates(r)
	if r.request.TextMatch != nil {
		candidates = slices.DeleteFunc(slices.Clone(candidates), r.lacksText)
	}
	if r.request.Count {
		a.checkCount(r, candidates)
	}
	if r.Omitted != nil {
		a.checkOmissions(r)
	}
	switch {
	case r.hasPageSteps():
		candidates = a.checkPageSteps(r, candidates)
	case r.isRankedBySerial():
		candidates = a.selectPageRange(r, candidates)
		fallthrough
	default:
		a.checkHits(r, candidates)
	}
	a.checkDeadline(r)
	a.checkCoverageFormat(r, candidates)
	a.checkCoverageCause(r)
	for _, candidate := range candidates {
		if !r.isMissing(candidate.shard) {
			a.checkEntity(r, candidate)
		}
	}
}

func (a *auditor) decodeQuery(r *read) bool {
	return r.Exchange.Status == http.StatusOK && a.decodeBody(r.Event, r.Exchange.Request, &r.request) &&
		a.decodeBody(r.Event, r.Exchange.Response, &r.QueryResponse)
}

func (a *auditor) decodeEntityRead(r *read) bool {
	var response api.EntityResponse
	if r.Exchange.Status == 0 || !a.decodeBody(r.Event, r.Exchange.Response, &response) {
		return false
	}
	if response.Error == nil {
		r.Hits = []api.Hit{{ID: response.ID, Shard: response.Shard, Fields: response.Fields}}
	} else if response.Error.Code != api.CodeEntityNotFound && response.Error.Code != api.CodeShardMissing {
		return false
	}
	target := a.getEntity(path.Base(r.Exchange.Path))
	parameters, _ := url.ParseQuery(r.Exchange.Query)
	r.request.DeadlineMS, _ = strconv.Atoi(parameters.Get(history.DeadlineParameter)) // 0 selects the default.
	r.request.IDs, r.Coverage, r.TookMS = []string{target.id}, response.Coverage, response.TookMS
	a.assert(AnswerFormat, (r.Exchange.Status == http.StatusServiceUnavailable) == r.isMissing(target.shard), r.Event,
		"status %d for shard %d with missing_shards %v", r.Exchange.Status, target.shard, r.MissingShards)
	return true
}

// listCandidates returns the entities that match the request if they are visible. A request has ids, group sources, a catch-all source or none.
func (a *auditor) listCandidates(r *read) (candidates []*entity) {
	hasCatchAll := slices.ContainsFunc(r.request.Sources, func(source api.Source) bool { return source.In == nil && source.Text == "" })
	if hasCatchAll || (r.request.IDs == nil && r.request.Sources == nil) {
		return a.groupedEntities
	}
	for _, id := range r.request.IDs {
		candidates = append(candidates, a.getEntity(id))
	}
	for _, source := range r.request.Sources {
		for _, value := range source.In {
			group, _ := value.(string)
			candidates = append(candidates, a.groups[group]...)
		}
	}
	return candidates
}

func (a *auditor) checkDeadline(r *read) {
	overrun, paused := r.End-r.Start-r.getDeadline(), a.sumPauses(r.Event)
	isRunning := a.isRouterRunning(r.Event)
	if overrun > deadlineSlack {
		a.report.LateAnswers++
		if !isRunning {
			a.report.LateAtFaultyRouters++
		} else if overrun-paused <= deadlineSlack {
			a.report.LateInPauses++
		}
	}
	if isRunning {
		a.report.MaxOverrun = max(a.report.MaxOverrun, overrun)
		a.assert(Deadline, overrun-paused <= deadlineSlack, r.Event, "the deadline was %s; took_ms is %.1f, the verifier was paused for %s, and the hypervisor took about %s",
			r.getDeadline(), r.TookMS, paused, a.sumSteal(r.Event))
	}
}

func (a *auditor) checkCoverageFormat(r *read, candidates []*entity) {
	named := slices.Concat(r.MissingShards, r.StaleShards)
	viewerShard := -1
	if r.request.Viewer != nil {
		viewerShard = a.getEntity(r.request.Viewer.ID).shard
	}
	isUnneeded := func(shard int) bool {
		holdsCandidate := slices.ContainsFunc(candidates, func(candidate *entity) bool { return candidate.shard == shard })
		isIrrelevant := r.request.IDs != nil && !holdsCandidate && shard != viewerShard
		return shard < 0 || shard >= a.ShardCount || isIrrelevant
	}
	isUndocumented := func(reason string) bool { return !slices.Contains(documentedReasons, reason) }
	require := func(holds bool, rule string) {
		a.assert(AnswerFormat, holds, r.Event, "expected %s; coverage is %+v", rule, &r.Coverage)
	}
	require(r.MissingShards != nil && r.StaleShards != nil, "both shard lists")
	require(slices.IsSorted(r.MissingShards) && slices.IsSorted(r.StaleShards), "sorted shard lists")
	require(len(slices.Compact(slices.Sorted(slices.Values(named)))) == len(named), "no shard to be named twice")
	require(r.Degraded == (len(named) > 0), "degraded exactly if a shard is named")
	require(r.Degraded == (len(r.Reasons) > 0), "reasons exactly if degraded")
	require(!slices.ContainsFunc(r.Reasons, isUndocumented), "documented reasons")
	require(!slices.ContainsFunc(named, isUnneeded), "only needed shards")
	require(r.request.Stale != api.StaleExclude || len(r.StaleShards) == 0, `no stale shard with "stale": "exclude"`)
	require(r.ViewerMissing == r.isMissing(viewerShard), "viewer_missing exactly if the viewer's shard is missing")
}

// checkCoverageCause checks that no shard is named unless a fault in force can make it missing or stale.
func (a *auditor) checkCoverageCause(r *read) {
	if a.mustBeCurrent(r) {
		a.assert(FalseStale, len(r.StaleShards) == 0, r.Event, "no fault explains %+v", &r.Coverage)
	}
	if a.mustBeComplete(r) {
		a.assert(FalseMissing, len(r.MissingShards) == 0, r.Event, "every shard has a reachable replica, yet coverage is %+v", &r.Coverage)
	}
}

func (a *auditor) mustBeCurrent(r *read) bool {
	return slices.Contains(a.getExpectation(r.Start, r.End).Current, r.Exchange.Region)
}

// mustBeComplete reports whether every shard has a replica that the read can use in time.
func (a *auditor) mustBeComplete(r *read) bool {
	isComplete := slices.Contains(a.getExpectation(r.Start-detectionTime, r.End).Complete, r.Exchange.Region)
	hasTime := isComplete && r.getDeadline() >= crossRegionDeadline
	return hasTime && (a.mustBeCurrent(r) || r.request.Stale != api.StaleExclude)
}

func (a *auditor) checkHits(r *read, candidates []*entity) {
	a.assert(Ranking, len(r.Hits) <= cmp.Or(r.request.Limit, api.DefaultLimit), r.Event, "%d hits exceed the limit", len(r.Hits))
	for index, hit := range r.Hits {
		a.checkHitIdentity(r, index, candidates)
		if r.isRankedBySerial() {
			a.checkSerialScore(r, hit)
		} else if r.hasDerivedScores() {
			a.checkDerivedScore(r, hit)
		} else if r.Exchange.Kind == history.KindQuery {
			total := hit.Fields.Int64(history.FieldTotal)
			if index == 0 {
				r.weight = min(max(1, math.Round((math.Exp2(hit.Score)-1)/float64(total))), history.MaxWeight)
			}
			if index == 0 && total > 0 { // A total of 0 has the same score under every weight.
				a.checkProfile(r)
			}
			expected := computeScore(r.weight, total)
			a.assert(Ranking, math.Abs(hit.Score-expected) <= scoreTolerance, r.Event, "hit %s has score %v; its fields give %v", hit.ID, hit.Score, expected)
		}
		if index > 0 {
			previous := r.Hits[index-1]
			isOrdered := previous.Score > hit.Score || (previous.Score == hit.Score && previous.ID < hit.ID)
			a.assert(Ranking, isOrdered, r.Event, "hit %s ranks before %s", previous.ID, hit.ID)
		}
	}
}

// checkHitIdentity checks the shard of the hit at index, and that it is one of candidates and no earlier hit.
func (a *auditor) checkHitIdentity(r *read, index int, candidates []*entity) {
	hit := r.Hits[index]
	target, isRepeated := a.getEntity(hit.ID), slices.ContainsFunc(r.Hits[:index], func(earlier api.Hit) bool { return earlier.ID == hit.ID })
	a.assert(MissingHits, !r.isMissing(target.shard), r.Event, "hit %s is from shard %d, which is listed as missing", hit.ID, target.shard)
	a.assert(AnswerFormat, hit.Shard == target.shard, r.Event, "hit %s has shard %d; expected %d", hit.ID, hit.Shard, target.shard)
	a.assert(Ranking, slices.Contains(candidates, target) && !isRepeated, r.Event, "hit %s is repeated or does not match", hit.ID)
}

func computeScore(weight float64, total int64) float64 {
	return math.Log2(1 + max(0, weight*float64(total)))
}
