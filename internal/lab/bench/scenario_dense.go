package bench

import (
	"context"
	"errors"
	"slices"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// A dense run gives one storage node a region the share that it would have of 2 billion items.
//
// Its routers are not those of a full-size cluster: their top tier holds 32 times more of this node's items, and
// they ask the only node for a whole page. So the policy no_top_tier sends every query to the node, with the limit
// that a router gives one of DenseNodeCount nodes. Without the policy, a query runs as in any other cluster.
const (
	DenseNodeCount  = 32
	DenseItemCount  = workload.MaxItemCount / DenseNodeCount
	DenseShardCount = 256 / DenseNodeCount
	DenseCoreCount  = 3
	// DenseScenario is the default of a dense run, and PeakRate its default rate.
	DenseScenario = "node-share"
	PeakRate      = 60_000

	noTopTierPolicy = "no_top_tier"
)

// ListDenseSweepScenarios returns the queries that are hard for a large node.
func ListDenseSweepScenarios() (names []string) {
	for _, name := range []string{"feed", "unproven-search", "disjoint-words", "common-words", "time-window", "no-match", "few-views", "hidden-gems", "retention-search"} {
		names = append(names, name+":"+noTopTierPolicy)
	}
	return append(names, "for-you", "for-you-topics")
}

// nodeLimits maps the limit of a standard page to that of its call to one of DenseNodeCount nodes.
var nodeLimits = map[int]int{workload.FeedLimit: 7, workload.SearchLimit: 5}

// applyNodeShare adapts the phases of a dense run. In a sweep, queries that bypass the top tier run
// alone, which gives their CPU time. The others run under the node's share of the peak's writes.
func (s *session) applyNodeShare(phases []phase, bypassesTopTier bool) {
	if bypassesTopTier {
		applyNodeLimits(phases)
		return
	}
	for index := 0; s.Sweep && index < len(phases); index++ {
		phases[index].opRate = PeakRate * workload.OpsPerQuery / DenseNodeCount
	}
}

// applyNodeLimits changes the queries of phases that do not draw the standard ones.
func applyNodeLimits(phases []phase) {
	for index := range phases {
		if drawQuery := phases[index].drawQuery; drawQuery != nil {
			phases[index].drawQuery = func(random *workload.Random) workload.Query {
				query := drawQuery(random)
				if limit, found := nodeLimits[query.Limit]; found && query.Mix == workload.MixNone {
					query.Limit = limit
				}
				return query
			}
		}
	}
}

// listUnprovenSearches returns searches that a full-size top tier cannot prove, and their share of all searches.
func (s *session) listUnprovenSearches() (queries []workload.Query, share float64, err error) {
	drawCount := min(s.ItemCount, 200_000)
	queries = s.workload.ListUnprovenSearches(new(s.newRandom()), drawCount)
	if len(queries) == 0 {
		return nil, 0, errors.New("the data set is too small to have unproven searches")
	}
	return queries, float64(len(queries)) / float64(drawCount), nil
}

func prepareUnprovenSearches(_ context.Context, s *session) (drawQueryFunc, error) {
	queries, _, err := s.listUnprovenSearches()
	return drawFrom(queries), err
}

// prepareRetentionSearches adds a retention that hides no item. It stays for the later scenarios.
func prepareRetentionSearches(ctx context.Context, s *session) (drawQueryFunc, error) {
	s.hasRetention = true
	return withProfiles(prepareUnprovenSearches)(ctx, s)
}

func newNodeShareScenario() scenario {
	return scenario{
		name: DenseScenario, summary: "with --dense, what reaches one of 32 nodes at --rate: every unproven search, and 1/32 of the feeds and ops",
		injectsFaults: true, policies: []string{noTopTierPolicy}, buildPhases: buildNodeSharePhases,
	}
}

// buildNodeSharePhases lets a feed stand for its viewer's lookup, and its search on the node for the 3% of feeds that call every node.
func buildNodeSharePhases(_ context.Context, s *session, rate float64) ([]phase, error) {
	searches, unprovenShare, err := s.listUnprovenSearches()
	if err != nil {
		return nil, err
	}
	s.addFinalQueries(100, drawFrom(searches))
	feedRate, searchRate := rate*workload.FeedPercent/100/DenseNodeCount, rate*(100-workload.FeedPercent)/100*unprovenShare
	phases := s.buildStandardPhases(feedRate + searchRate)
	for index := range phases {
		phases[index].opRate = rate * workload.OpsPerQuery / DenseNodeCount
		phases[index].drawQuery = func(random *workload.Random) workload.Query {
			if random.Float64()*(feedRate+searchRate) <= feedRate {
				return s.workload.NewFeedQuery(s.workload.DrawViewer(random, s.Partition))
			}
			return searches[random.Uint32N(uint32(len(searches)))]
		}
	}
	return phases, nil
}

// recordBytesPerItem adds the memory of the largest storage node, with its viewers and caches, to the figures of a dense run.
func (s *session) recordBytesPerItem(result *PhaseResult) {
	for _, node := range slices.DeleteFunc(slices.Clone(result.Nodes), func(node NodeResult) bool { return node.Role != roleStorage }) {
		result.Figures["resident_bytes_per_item"] = max(result.Figures["resident_bytes_per_item"], node.ResidentBytes*s.topology.StorageNodesPerRegion/float64(s.ItemCount))
	}
}
