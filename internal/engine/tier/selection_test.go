package tier

import "testing"

func TestRemovedRulesAreSweptOnceTheyAreANoticeablePartOfTheCopy(t *testing.T) {
	const generalBytes, specificBytes, specificCount = 60 << 20, 40 << 10, 500
	rules := []*nodeRule{{loadedBytes: generalBytes}}
	for id := range uint64(specificCount) {
		rules = append(rules, &nodeRule{id: 1 + id, loadedBytes: specificBytes})
	}
	s := &selection{ruleMatcher: ruleMatcher{rules: rules}}
	if s.setRules(rules[:specificCount]); s.needsSweep {
		t.Errorf("the removal of 1 of %d specific rules asks for a sweep, expected none", specificCount)
	}
	if s.setRules(rules[:specificCount-100]); !s.needsSweep {
		t.Errorf("the removal of 101 of %d specific rules asks for no sweep, expected one", specificCount)
	}
}
