package ranking

import "testing"

func TestOnlySearchedRankingsPaceTheirCompactions(t *testing.T) {
	const entityCount = 100
	built := buildRanking(t, NewGroup(entityCount), entityCount)
	built.mutex.Lock()
	built.sealMemtable()
	built.sealMemtable()
	built.mutex.Unlock()
	if built.canPace(entityCount) {
		t.Error("a compaction is paced without a search in two generations, as in an import")
	}
	built.searchedGeneration.Store(uint64(built.View().Generation))
	if isSmallPaced, isLargePaced := built.canPace(maxFirstWeight), built.canPace(maxFirstWeight+1); !isSmallPaced || isLargePaced {
		t.Errorf("after a search, canPace is %v for maxFirstWeight and %v above it, expected true and false", isSmallPaced, isLargePaced)
	}
}
