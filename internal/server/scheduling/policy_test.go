package scheduling

import (
	"runtime"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func TestChoosePolicy(t *testing.T) {
	const us = time.Microsecond
	for _, testCase := range []struct {
		share                           CoreShare
		expectedRouter, expectedStorage Policy
	}{
		{CoreShare{32, 102}, Policy{2, 100 * us, false, 300 * us, 5}, Policy{2, 1000 * us, true, 3000 * us, 10}},
		{CoreShare{32, 15}, Policy{2, 100 * us, false, 300 * us, 5}, Policy{4, 500 * us, false, 300 * us, 10}},
		{CoreShare{32, 1}, Policy{32, 100 * us, false, 300 * us, 0}, Policy{32, 500 * us, false, 300 * us, 0}},
		{CoreShare{2, 15}, Policy{2, 1000 * us, false, 100 * us, 0}, Policy{1, 1000 * us, true, 300 * us, 0}},
	} {
		router, storage := ChoosePolicy(true, testCase.share), ChoosePolicy(false, testCase.share)
		if router != testCase.expectedRouter || storage != testCase.expectedStorage {
			t.Errorf("share %v: policies are %+v and %+v, expected %+v and %+v", testCase.share, router, storage, testCase.expectedRouter, testCase.expectedStorage)
		}
	}
}

func TestFindCoreShare(t *testing.T) {
	topology := []shardmap.Node{
		{ID: "self", Region: "a", Machine: "1"}, {ID: "same-machine", Region: "a", Machine: "1"},
		{ID: "other-machine", Region: "a", Machine: "2"}, {ID: "other-region", Region: "b", Machine: "1"},
	}
	requireShare := func(variable string, expected CoreShare) {
		t.Helper()
		t.Setenv(CoreShareVariable, variable)
		if share, err := FindCoreShare(topology[0], topology); share != expected || (err != nil) != (expected == CoreShare{}) {
			t.Errorf("%s=%s: share is %v with error %v, expected %v", CoreShareVariable, variable, share, err, expected)
		}
	}
	coreCount := countMachineCores()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
	requireShare("", CoreShare{coreCount, 2})
	requireShare("32/102", CoreShare{32, 102})
	for _, invalid := range []string{"4", "4/0", "0/4", "-1/1", "1/2/3", "0.5/1", "99999999/1"} {
		requireShare(invalid, CoreShare{})
	}
	if coreCount > 1 {
		runtime.GOMAXPROCS(1)
		requireShare("", CoreShare{1, 1})
	}
}

func FuzzParseCoreShare(f *testing.F) {
	f.Add("32/102")
	f.Fuzz(func(t *testing.T, text string) {
		share, err := parseCoreShare(text)
		if err != nil {
			return
		}
		if parsed, err := parseCoreShare(share.String()); err != nil || parsed != share || ChoosePolicy(false, share).ProcessorCount < 1 {
			t.Errorf("text %q: share %v parses back as %v with error %v, and has policy %+v", text, share, parsed, err, ChoosePolicy(false, share))
		}
	})
}
