package bench

import (
	"context"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// newTypedScenario is newQueryScenario for the searches of a search box. The captions of the whole run are fuzzy.
func newTypedScenario(name, summary string, draw func(*workload.Workload, *workload.Random) workload.Query) scenario {
	return newQueryScenario(name, summary, func(_ context.Context, s *session) (drawQueryFunc, error) {
		return func(random *workload.Random) workload.Query { return draw(s.workload, random) }, nil
	}).withExtraFields(workload.FuzzyCaption)
}
