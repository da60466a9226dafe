package query

import "testing"

// A router's event loop calls Compute, which neither yields nor checks the deadline.
func TestViewerListIsNotSortedForEachSource(t *testing.T) {
	const sourceCount, keyCount = 150, 10_000
	keys := make([]uint64, keyCount)
	for index := range keys {
		keys[index] = uint64(index+1) * 0x9e3779b97f4a7c15
	}
	plan := Plan{SumsBoosts: true}
	for index := range sourceCount {
		plan.Sources = append(plan.Sources, Source{Condition: Condition{Operator: OperatorIn, FromViewer: true}, Boost: float64(index + 1)})
	}
	var bounds BoostBounds
	bounds.Compute(&plan, &Scope{ViewerLists: []KeyList{NewKeyList(keys...)}}, new(ValueCounts))
	if bound, sum := bounds.BySource[sourceCount-1], float64(sourceCount*(sourceCount+1)/2); bound < sum {
		t.Fatalf("highest bound = %v, expected at least %v", bound, sum)
	}
	if len(bounds.keys) > 2*keyCount {
		t.Errorf("%d sources on one list of %d keys copied and sorted %d keys", sourceCount, keyCount, len(bounds.keys))
	}
}
