package server_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/google/uuid"
)

func TestUnlikeWithdrawsWhatIsLeftOfItsLike(t *testing.T) {
	t.Parallel()
	cluster := startLimitedCluster(t, api.Schema{Fields: map[string]api.Field{"likes": {Type: "counter", HalfLife: "1h"}, "title": {Type: "text"}}})
	start := time.Now()
	newIncrement := func(value float64, age time.Duration) api.Op {
		return api.Op{ID: "v1", OpID: uuid.Must(uuid.NewV7()).String(), IncrementDecayed: map[string]api.DecayedValue{"likes": {Value: value, At: start.Add(-age)}}}
	}
	upload := newIncrement(100, 4*time.Hour)
	upload.Set = map[string]any{"title": "cats"}
	ops := []api.Op{upload, newIncrement(-10, 4*time.Hour), newIncrement(1<<40, 40*time.Hour), newIncrement(1, 40*time.Hour)}
	for _, region := range []string{"a", "b"} {
		clustertest.WaitUntilNoError(t, func() error {
			if response := postOps(t, cluster, region, slices.Clone(ops)...); response.Error != nil {
				return response.Error
			}
			return nil
		})
	}
	for _, region := range []string{"a", "b", "c"} {
		router := clustertest.NewClient(t, cluster, region)
		clustertest.WaitUntilNoError(t, func() error {
			entity, err := router.GetEntity(t.Context(), "items", "v1", time.Second)
			if err != nil {
				return err
			}
			likes := entity.Fields.Float64("likes")
			if expected := 6.625 * math.Exp2(-time.Since(start).Hours()); math.Abs(likes-expected) > 0.02 {
				return fmt.Errorf("likes = %v in region %s, expected %v", likes, region, expected)
			}
			return nil
		})
	}
}
