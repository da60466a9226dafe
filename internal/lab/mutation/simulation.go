package mutation

import (
	"os/exec"
	"regexp"
	"strconv"
	"testing"
)

// ExpectSimulationFailure runs testName of the simulation in packagePath with the bug, on up to seedCount seeds.
// It fails t unless that test fails with output that matches the regular expression pattern.
func (b Bug) ExpectSimulationFailure(t testing.TB, packagePath, testName string, seedCount int, pattern string) {
	t.Helper()
	b.ExpectTestFailure(t, packagePath, testName, pattern, "-seeds="+strconv.Itoa(seedCount), "-max-failures=1", "-counted-failures="+pattern)
}

// ExpectTestFailure is ExpectSimulationFailure for any test, which gets flags.
func (b Bug) ExpectTestFailure(t testing.TB, packagePath, testName, pattern string, flags ...string) {
	t.Helper()
	output, err := exec.Command(b.BuildTest(t, packagePath), append(flags, "-test.run="+testName)...).CombinedOutput()
	caught := regexp.MustCompile(pattern).Find(output)
	if err == nil || caught == nil {
		t.Fatalf("expected %s to fail with %q, got:\n%s", testName, pattern, output)
	}
	t.Logf("%s", caught)
}
