package schema

import (
	"fmt"
	"testing"
)

func TestPreviousIsTheDefinitionThatMostNodesHaveIndexed(t *testing.T) {
	for _, testCase := range []struct {
		firstNodeCount, secondNodeCount, silentNodeCount int
		expectedVersion                                  uint64
	}{{3, 0, 0, 1}, {3, 2, 0, 1}, {3, 3, 0, 2}, {1, 2, 0, 2}, {0, 0, 0, 2}, {2, 2, 1, 1}, {0, 1, 2, 2}} {
		catalog := new(Catalog)
		var replaced *Collection
		for weight := 1; weight <= 3; weight++ {
			next, err := evolveFromJSON(t, catalog, fmt.Sprintf(`{"fields": {%s}, "rank_profiles": {"hot": {"weights": {"views": %d}}}}`, videoFields, weight), nil)
			if err != nil {
				t.Fatal(err)
			}
			replaced, catalog = catalog.FindCollection("videos"), next
		}
		collection := catalog.FindCollection("videos")
		collection.SkipPendingDefinitions(replaced, replaced.ListPendingDefinitions(map[DefinitionID]int{{"hot", 1}: testCase.firstNodeCount, {"hot", 2}: testCase.secondNodeCount}, testCase.silentNodeCount))
		if previous := collection.FindProfile("hot").Previous; previous.Version != testCase.expectedVersion || previous.Previous != nil {
			t.Errorf("%+v: Previous = %+v", testCase, previous)
		}
	}
}
