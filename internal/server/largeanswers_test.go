package server_test

import (
	"fmt"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
)

func readAnonymousMiB(t *testing.T, node localcluster.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	assertion.RequireNoError(t, err)
	_, value, _ := strings.Cut(string(status), "RssAnon:")
	var sizeKiB int
	_, err = fmt.Sscan(value, &sizeKiB)
	assertion.RequireNoError(t, err)
	return sizeKiB >> 10
}

// Each answer has 30 MB, and its client reads only the header, as on a slow link.
func TestLargeAnswersStayWithinTheMemoryLimit(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("reads /proc")
	}
	const memoryLimitMiB, maxQueryCount, batchCount = 512, 32, 20
	cluster := startLimitedCluster(t, api.Schema{Fields: map[string]api.Field{"body": {Type: "json"}}}, fmt.Sprint("--memory-limit-mib=", memoryLimitMiB))
	for batchIndex := range batchCount {
		ops := make([]api.Op, 1000/batchCount)
		for index := range ops {
			ops[index] = api.Op{ID: fmt.Sprint(batchIndex*len(ops) + index), Set: map[string]any{"body": strings.Repeat("x", 30_000)}}
		}
		assertion.WaitUntil(t, 5*time.Minute, "a batch is acknowledged", func() bool { return postOps(t, cluster, "a", ops...).Error == nil })
	}
	router, _ := cluster.FindNode("a-router-0")
	sendQuery := func(t *testing.T, limit int) *http.Response {
		response, err := http.Post(router.URL+"/v1/query", "application/json", strings.NewReader(fmt.Sprintf(`{"collection": "items", "limit": %d, "deadline_ms": 20000}`, limit)))
		assertion.RequireNoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		return response
	}
	exhaustBudget := func(t *testing.T) (responses []*http.Response) {
		var followsSmallAnswer, hasSmallAnswer bool
		for count := 1; count <= maxQueryCount; count++ {
			response := sendQuery(t, 1000)
			responses = append(responses, response)
			if !slices.Contains([]int{http.StatusOK, http.StatusTooManyRequests, http.StatusServiceUnavailable}, response.StatusCode) {
				t.Fatalf("status = %d, expected an answer or a retryable refusal", response.StatusCode)
			}
			if usedMiB := readAnonymousMiB(t, router); usedMiB > memoryLimitMiB {
				t.Fatalf("%d unread answers take the router to %d MiB, beyond its limit of %d MiB", count, usedMiB, memoryLimitMiB)
			}
			isRefused := response.StatusCode == http.StatusTooManyRequests
			hasSmallAnswer = hasSmallAnswer || isRefused && followsSmallAnswer
			followsSmallAnswer = isRefused && !hasSmallAnswer && sendQuery(t, 30).StatusCode == http.StatusOK
		}
		if !hasSmallAnswer {
			t.Error("no smaller answer was served between two refusals of large ones")
		}
		return responses
	}
	waitForLargeAnswer := func(t *testing.T, timeout time.Duration) {
		assertion.WaitUntil(t, timeout, "a large answer is served again", func() bool {
			response := sendQuery(t, 1000)
			defer response.Body.Close()
			return response.ContentLength > 30_000_000
		})
	}
	t.Run("Disconnect", func(t *testing.T) {
		for _, response := range exhaustBudget(t) {
			response.Body.Close()
		}
		waitForLargeAnswer(t, time.Minute)
	})
	t.Run("Eviction", func(t *testing.T) {
		exhaustBudget(t)
		waitForLargeAnswer(t, 45*time.Second) // Below the write timeout, which would also free the answers.
	})
}
