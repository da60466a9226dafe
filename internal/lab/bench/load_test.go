package bench

import "testing"

func TestNodesThatWaitForTheDiskAreNotQuiet(t *testing.T) {
	for _, testCase := range []struct {
		serverCores, diskWaitCores float64
		expected                   bool
	}{{13, 0, false}, {4, 0.5, true}, {4, 8, false}, {1, 8, true}} {
		if actual := isQuiet(102, testCase.serverCores, testCase.diskWaitCores); actual != testCase.expected {
			t.Errorf("%+v: isQuiet = %v", testCase, actual)
		}
	}
}
