package router

import (
	"testing"

	"github.com/feeddb/feeddb/internal/lab/mutation"
)

func TestPlantedFrameBugsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the tests once for each bug")
	}
	for _, testCase := range []struct {
		mutation.Bug
		failure string // A regular expression for the output of the test.
	}{
		{mutation.NewBug("combine empty replies with the last lag", "router/delegatedread.go", "max(p.summary.MaxLag, slot.summary.MaxLag)", "slot.summary.MaxLag"), "with a lag of"},
		{mutation.NewBug("take a refusal for an empty reply", "rpc/storageapi/queryframe.go", "!hasDetails && r.IsComplete(shards)", "!hasDetails"), "are not missing"},
		{mutation.NewBug("take a large reply for an empty one", "router/queryframe.go", "case answer.Kind == storageapi.AnswerEmpty:", "case answer.Kind != storageapi.AnswerReply:"), "the hits are"},
		{mutation.NewBug("merge replies that are cut off", "router/routing/hitmerger.go", "reply.isCutBefore(last, m.limits[index])", "last == nil && m.limits[index] < 0"), "the hits are"},
	} {
		t.Run(testCase.Name, func(t *testing.T) {
			testCase.ExpectTestFailure(t, "./internal/router", "TestFramesGiveExactAnswersWhateverEachNodeDoes", testCase.failure)
		})
	}
}
