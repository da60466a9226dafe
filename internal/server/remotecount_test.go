package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

// The top tier proves the page, so only the count calls the stalled node, and then another region.
func TestCountFromAnotherRegionNamesRemoteShards(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1, ShardCount: 8, Network: "near"})
	options := cluster.GetClientOptions("a")
	options.FallbackURLs = nil
	router, err := client.New(options)
	assertion.RequireNoError(t, err)
	_, err = router.PutSchema(t.Context(), "videos", api.Schema{
		Fields: map[string]api.Field{"rank": {Type: "number"}}, RankProfiles: map[string]api.RankProfile{"top": {Weights: map[string]float64{"rank": 1}}},
	})
	assertion.RequireNoError(t, err)
	var ops []api.Op
	for number := range 40 {
		ops = append(ops, api.Op{Collection: "videos", ID: fmt.Sprint("v", number), Set: map[string]any{"rank": number}})
	}
	assertion.RequireNoError(t, router.Write(t.Context(), ops...))

	isFeedFromHomeTier := func() bool {
		page, err := router.Query(t.Context(), api.QueryRequest{Collection: "videos", Limit: 5, Explain: true, DeadlineMS: 1000})
		return err == nil && page.Explain[0].Purpose == api.PurposeTopTier && len(page.RemoteShards) == 0
	}
	isRemoteCount := func(call api.CallTrace) bool {
		return call.Purpose == api.PurposeCount && call.Outcome == "ok" && call.Node[0] != 'a'
	}
	assertion.WaitUntil(t, time.Minute, "the top tier proves the feed", isFeedFromHomeTier)
	assertion.RequireNoError(t, cluster.SetStall("a-storage-0", fault.Stall{Probability: 1, Duration: 5 * time.Second}))
	var page *api.QueryResponse
	assertion.WaitUntil(t, time.Minute, "a page from the top tier has a count from another region", func() bool {
		page, err = router.Query(t.Context(), api.QueryRequest{Collection: "videos", Limit: 5, Count: true, Explain: true, DeadlineMS: 1000})
		hasExactCount := err == nil && page.Count.Exact
		return hasExactCount && slices.ContainsFunc(page.Explain, isRemoteCount) && isFeedFromHomeTier()
	})
	if len(page.RemoteShards) == 0 {
		t.Errorf("remote_shards is absent, although the calls are %+v", page.Explain)
	}
}
