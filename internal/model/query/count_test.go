package query

import (
	"math"
	"testing"

	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestTotalTakesOnlyTheGivenShards(t *testing.T) {
	report := (&Tally{SampleRate: 0.125, MatchCounts: []int{3, 0, 5}}).AppendTo(nil)
	report = (&Tally{SampleRate: 1, MatchCounts: []int{0, 7, 1}}).AppendTo(report)
	var total Total
	if total.AddReport(report, shard.SetOf(1, 2)); total != (Total{FoundCount: 13, Estimate: 48, IsEstimated: true}) {
		t.Errorf("total = %+v, expected 13 found and an estimate of 48", total)
	}
	for _, incomplete := range [][]byte{nil, report[:len(report)-1], new(Tally).AppendTo(nil)} {
		total = Total{}
		if total.AddReport(incomplete, shard.SetOf(1)); !total.IsIncomplete {
			t.Errorf("report %x gave %+v, expected an incomplete total", incomplete, total)
		}
	}
}

func FuzzReport(f *testing.F) {
	f.Add((&Tally{SampleRate: 0.5, MatchCounts: []int{3, 0, 5}}).AppendTo(nil))
	f.Add(Verdict{Index: 1, Stage: StageFirstFilter, Score: 2}.AppendTo(nil))
	plan := Plan{IDs: make([][]byte, 2)}
	f.Fuzz(func(t *testing.T, report []byte) {
		var total Total
		if total.AddReport(report, shard.FullSet(shard.MaxCount)); total.FoundCount < 0 || math.IsNaN(total.Estimate) || math.IsInf(total.Estimate, 0) {
			t.Errorf("total = %+v, expected finite counts", total)
		}
		for verdict := range plan.ReadVerdicts(report) {
			if verdict.Index >= len(plan.IDs) || verdict.Stage > plan.Diagnosis.GetMatchStage() {
				t.Errorf("verdict %+v is outside the plan", verdict)
			}
		}
	})
}
