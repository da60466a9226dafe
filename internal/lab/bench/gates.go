package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// Gate is one condition that a run must meet.
type Gate struct {
	Name   string `json:"name"`
	Passed bool   `json:"passed"`
	// Correctness is true for a gate that must pass however slow or overloaded the machine is.
	Correctness bool   `json:"correctness"`
	Detail      string `json:"detail"`
}

type gateFunc func(*PhaseResult) Gate

func newGate(name string, passed bool, format string, arguments ...any) Gate {
	return Gate{Name: name, Passed: passed, Detail: fmt.Sprintf(format, arguments...)}
}

func newCorrectnessGate(name string, passed bool, format string, arguments ...any) Gate {
	gate := newGate(name, passed, format, arguments...)
	gate.Correctness = true
	return gate
}

func listFailedGates(gates []Gate) (names []string) {
	for _, gate := range gates {
		if !gate.Passed && !slices.Contains(names, gate.Name) {
			names = append(names, gate.Name)
		}
	}
	return names
}

func isCorrect(gates []Gate) bool {
	return !slices.ContainsFunc(gates, func(gate Gate) bool { return gate.Correctness && !gate.Passed })
}

var (
	// correctnessGates apply to every phase.
	correctnessGates = []gateFunc{checkWrongAnswers, checkAcknowledgements}
	// standardGates apply when there is no fault.
	standardGates = []gateFunc{checkGoodShare, checkLateAnswers, checkBlankFeeds, checkImmediateWrites, checkEventualWrites, checkOwnWrites, checkVisibility}
)

const minGoodPercent = 99.9

func computePercent(count, total int64) float64 { return 100 * divide(float64(count), float64(total)) }

func checkWrongAnswers(r *PhaseResult) Gate {
	wrongCount := r.Queries.Wrong + r.SideQueries.Wrong
	return newCorrectnessGate("wrong_answers", wrongCount == 0, "%d; %d answers also checked for omissions", wrongCount, r.OmissionSamples)
}

func checkAcknowledgements(r *PhaseResult) Gate {
	return newCorrectnessGate("acknowledged", r.Writes.Unacknowledged == 0, "%d ops, %d unacknowledged, %d batches resent", r.Writes.Acknowledged, r.Writes.Unacknowledged, r.Writes.ResentBatches)
}

func checkGoodShare(r *PhaseResult) Gate {
	percent := computePercent(r.Queries.Good, r.Queries.Offered)
	return newGate("good_answers", percent >= minGoodPercent, "%.4f%%, limit %v%%", percent, minGoodPercent)
}

func checkLateAnswers(r *PhaseResult) Gate {
	lateCount := r.Queries.Late + r.Queries.Unsent
	return newGate("late_answers", lateCount == 0, "%d, slowest %.1f ms; an idle process saw %d pauses of %v or more, longest %.1f ms",
		lateCount, r.QueryLatency.Max, r.IdlePauses.Count, minPause, r.IdlePauses.Max)
}

func checkBlankFeeds(r *PhaseResult) Gate {
	return newGate("blank_feeds", r.Queries.Blank == 0, "%d", r.Queries.Blank)
}

// writeAllowances is what the p99 of each class may exceed the round trip to the nearest other region by.
var writeAllowances = [workload.VisibilityCount]time.Duration{workload.Immediate: 20 * time.Millisecond, workload.Eventual: 150 * time.Millisecond}

func checkImmediateWrites(r *PhaseResult) Gate { return checkWriteLatency(r, workload.Immediate) }

func checkEventualWrites(r *PhaseResult) Gate { return checkWriteLatency(r, workload.Eventual) }

func checkWriteLatency(r *PhaseResult, visibility workload.Visibility) Gate {
	passed, details := r.Writes.Unsent == 0, []string{}
	for _, region := range r.listWrites(visibility) {
		limit := region.NearestRoundTripMs + convertToMs(writeAllowances[visibility])
		passed = passed && region.P99 <= limit
		details = append(details, fmt.Sprintf("%s %.1f ms (limit %.0f)", region.Region, region.P99, limit))
	}
	return newGate(visibility.String()+"_writes", passed, "p99 %s; %d ops unsent", cmp.Or(strings.Join(details, ", "), "of no request"), r.Writes.Unsent)
}

// checkOwnWrites is not a correctness gate, because a router that finds a node slow may read its shards in another region.
func checkOwnWrites(r *PhaseResult) Gate {
	return newGate("own_writes", r.Writes.NotReadBack == 0, "%d of %d single hides and follows were absent from the viewer's next feed", r.Writes.NotReadBack, r.Writes.ReadBack)
}

func checkVisibility(r *PhaseResult) Gate {
	lag := r.VisibilityLag
	return newGate("visibility", lag.Count > 0 && lag.P99 < 1000 && lag.Max < convertToMs(stalenessLimit),
		"p99 %.0f ms (limit 1000), max %.0f ms (limit 5000) over %d writes", lag.P99, lag.Max, lag.Count)
}
