package api

import (
	"encoding/json"
	"slices"
	"testing"
)

// slices.Equal compiles only while Diversity is comparable, as it is in 0.3.0.
func TestRulesSurviveJSON(t *testing.T) {
	rules := []Diversity{{Field: "a", MaxHits: 1}, {Field: "b", MinGap: 2}, {Field: "c", MaxHits: 3}}
	for count, expected := range map[int]string{
		1: `{"field":"a","max_hits":1}`,
		3: `[{"field":"a","max_hits":1},{"field":"b","min_gap":2},{"field":"c","max_hits":3}]`,
	} {
		var decoded Diversity
		text, err := json.Marshal(JoinRules(rules[:count]...))
		if err != nil || string(text) != expected {
			t.Errorf("%d rules: JSON %s with error %v, expected %s", count, text, err, expected)
		}
		if err := json.Unmarshal(text, &decoded); err != nil || !slices.Equal(decoded.ListRules(), rules[:count]) {
			t.Errorf("%s: rules %v with error %v, expected %v", text, decoded.ListRules(), err, rules[:count])
		}
	}
}
