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

func TestSubstituteOfAnAddedProfileIsTheIndexedDefault(t *testing.T) {
	catalog := new(Catalog)
	for _, step := range []struct {
		profiles string
		pending  []DefinitionID
		expected *DefinitionID
	}{
		{``, nil, nil},
		{`"hot": {"weights": {"views": 1}}`, nil, &DefinitionID{}},
		{`"new": {"weights": {"views": 2}}`, nil, &DefinitionID{"hot", 2}},
		{`"newer": {"weights": {"views": 3}}`, []DefinitionID{{"new", 3}}, &DefinitionID{"hot", 2}},
	} {
		next, err := evolveFromJSON(t, catalog, fmt.Sprintf(`{"fields": {%s}, "rank_profiles": {%s}}`, videoFields, step.profiles), nil)
		if err != nil {
			t.Fatal(err)
		}
		collection := next.FindCollection("videos")
		collection.SkipPendingDefinitions(catalog.FindCollection("videos"), step.pending)
		catalog = next
		if profile := collection.FindDefaultProfile(); step.expected != nil && (!profile.HasSubstitute() || profile.Previous.ID() != *step.expected) {
			t.Errorf("profiles {%s}: Previous = %+v, expected %v", step.profiles, profile.Previous, *step.expected)
		}
	}
}
