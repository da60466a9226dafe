package localcluster

import (
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/server/scheduling"
)

func listRange(from, to int) (cores []int) {
	for core := from; core < to; core++ {
		cores = append(cores, core)
	}
	return cores
}

func TestCoreAssignments(t *testing.T) {
	large, dense, cores := &layout{NodesPerRegion: 32, RoutersPerRegion: 2}, &layout{NodesPerRegion: 1, RoutersPerRegion: 2}, listRange(0, 27)
	threeCores := scheduling.CoreShare{CoreCount: 3, NodeCount: 1}
	denseShare := scheduling.CoreShare{CoreCount: min(3, initialProcessorCount), NodeCount: 1}
	for name, testCase := range map[string]struct{ actual, expected coreAssignment }{
		"router":                 {large.assignSharedCores(true, 1, cores), coreAssignment{scheduling.CoreShare{CoreCount: 2, NodeCount: 1}, []int{2, 3}}},
		"router of a few nodes":  {dense.assignSharedCores(true, 1, cores), coreAssignment{threeCores, append([]int{2, 3}, listRange(12, 27)...)}},
		"storage node":           {large.assignSharedCores(false, 16, cores), coreAssignment{large.getMachineShare(), []int{13}}},
		"router on 18 cores":     {large.assignSharedCores(true, 1, cores[:18]), coreAssignment{large.getMachineShare(), listRange(0, 6)}},
		"router on 4 cores":      {large.assignSharedCores(true, 1, cores[:4]), coreAssignment{large.getMachineShare(), cores[:4]}},
		"dense node":             {dense.assignOwnCores(false, 1, cores, 3), coreAssignment{denseShare, []int{21, 22, 23}}},
		"router of a dense node": {dense.assignOwnCores(true, 1, cores, 3), coreAssignment{dense.getMachineShare(), cores[:18]}},
		"dense node on 4 cores":  {dense.assignOwnCores(false, 1, cores[:4], 3), coreAssignment{denseShare, cores[:4]}},
	} {
		if testCase.actual.share != testCase.expected.share || !slices.Equal(testCase.actual.cores, testCase.expected.cores) {
			t.Errorf("%s: assignment is %v, expected %v", name, testCase.actual, testCase.expected)
		}
	}
}
