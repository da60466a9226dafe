package bench

import (
	"slices"
	"testing"
)

func TestRealViewersRunAloneWithSmallCaches(t *testing.T) {
	options := Options{ItemCount: 10_000_000, Rates: []float64{1}, Scenarios: []string{"real-viewers"}}
	if actual, expected := options.ListServerArguments(32), []string{"--list-cache-mib=2", "--block-cache-mib=2"}; !slices.Equal(actual, expected) {
		t.Errorf("server arguments = %v, expected %v", actual, expected)
	}
	if localErr, remoteErr := options.validateScenarios(true), options.validateScenarios(false); localErr != nil || remoteErr == nil {
		t.Errorf("errors = %v on a local cluster and %v on a remote one, expected only the latter", localErr, remoteErr)
	}
	options.Scenarios = append(options.Scenarios, StandardScenario)
	if options.validateScenarios(true) == nil {
		t.Errorf("scenarios %v were accepted", options.Scenarios)
	}
	options.Scenarios = []string{StandardScenario}
	if arguments := options.ListServerArguments(32); arguments != nil {
		t.Errorf("the standard scenario has server arguments %v, expected none", arguments)
	}
}

func TestColdListsGateFailsOnReadsFromMemory(t *testing.T) {
	for _, testCase := range []struct {
		missPercent, missKiB float64
		isCold               bool
	}{{90, 40, true}, {50, 40, false}, {90, 1, false}} {
		gate := checkColdLists(&PhaseResult{Figures: map[string]float64{missPercentFigure: testCase.missPercent, missKiBFigure: testCase.missKiB}})
		if gate.Passed != testCase.isCold {
			t.Errorf("%s: passed = %t, expected %t", gate.Detail, gate.Passed, testCase.isCold)
		}
	}
}
