package bench

import "math"

const (
	minSearchRate = 50
	// searchPrecision is the ratio of the lowest failing to the highest passing rate at which a search ends.
	searchPrecision   = 1.1
	confirmationCount = 4
	confirmationStep  = 0.8
)

// searchRate looks for the highest rate at which tryRate passes. It doubles and then bisects with
// short trials. It then runs a full-length trial, and lowers the rate while that fails.
func searchRate(initialRate float64, tryRate func(rate float64, fullLength bool) (passed bool, err error)) error {
	passing, failing := 0.0, math.Inf(1)
	for rate := initialRate; failing > passing*searchPrecision && rate >= minSearchRate; {
		passed, err := tryRate(rate, false)
		if err == nil && !passed && math.IsInf(failing, 1) {
			// One pause of the machine fails a trial, and must not end the doubling far below the capacity.
			passed, err = tryRate(rate, false)
		}
		if err != nil {
			return err
		}
		if passed {
			passing = rate
		} else {
			failing = rate
		}
		rate = math.Round(min(2*rate, (passing+failing)/2))
	}
	if passing == 0 {
		// No rate passed. Report a full-length trial at the initial rate.
		_, err := tryRate(initialRate, true)
		return err
	}
	for range confirmationCount {
		if passed, err := tryRate(passing, true); passed || err != nil {
			return err
		}
		passing = math.Round(passing * confirmationStep)
	}
	return nil
}
