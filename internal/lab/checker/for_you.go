package checker

import (
	"fmt"
	"iter"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// findSource returns workload.SourceNone for an unknown name.
func findSource(name []byte) workload.Source {
	for source := range workload.ForYouSources {
		if workload.ForYouSources[source].Name == string(name) {
			return workload.Source(source)
		}
	}
	return workload.SourceNone
}

// exceedsCap reports whether the earlier hits of a For You page leave no room for one of creator and source.
func exceedsCap(earlier []Hit, creator uint32, source workload.Source) bool {
	creatorCount, sourceCount := 0, 0
	for index := range earlier {
		if earlier[index].Creator == creator {
			creatorCount++
		}
		if earlier[index].Source == source {
			sourceCount++
		}
	}
	return creatorCount >= workload.MaxCreatorHits || sourceCount >= workload.ForYouSources[source].MaxHits
}

func checkCaps(query *workload.Query, hits []Hit) error {
	for position := 0; position < len(hits) && query.Mix != workload.MixNone; position++ {
		if hit := &hits[position]; exceedsCap(hits[:position], hit.Creator, hit.Source) {
			return fmt.Errorf("hit v%d exceeds the cap of creator c%d or of source %q", hit.Item, hit.Creator, workload.ForYouSources[hit.Source].Name)
		}
	}
	return nil
}

// itemVersions holds the states in which a replica may have an item and the viewer's follow of its creator.
type itemVersions struct {
	first, last           workload.Revision
	mayFollow, mustFollow bool
}

// listSources yields the source and the boost of an item of a For You page in each of its versions.
func (h *History) listSources(query *workload.Query, item uint32, versions itemVersions) iter.Seq2[workload.Source, float64] {
	return func(yield func(workload.Source, float64) bool) {
		for revision := versions.first; revision <= versions.last; revision++ {
			topics := h.workload.Topics(item, revision)
			if !yield(query.FindSource(versions.mustFollow, topics.Values())) || !yield(query.FindSource(versions.mayFollow, topics.Values())) {
				return
			}
		}
	}
}

func (c *hitCheck) isSourcePossible(hit *Hit, boost float64, versions itemVersions) bool {
	for source, expected := range c.history.listSources(c.query, hit.Item, versions) {
		if source == hit.Source && isNear(boost, expected) {
			return true
		}
	}
	return false
}

// findLowestSummedBoost is findLowestBoost for a For You page, in which a candidate matches only if no cap excludes it.
func (h *History) findLowestSummedBoost(sample *Sample, candidate *Hit, versions itemVersions) (lowest float64, matches bool) {
	lowest = maxSummedBoost
	for source, boost := range h.listSources(&sample.Query, candidate.Item, versions) {
		earlier, boosted := sample.answer.Hits, Hit{Item: candidate.Item, Score: candidate.Score + boost}
		for len(earlier) > 0 && certainlyRanksBefore(&boosted, &earlier[len(earlier)-1]) {
			earlier = earlier[:len(earlier)-1]
		}
		if exceedsCap(earlier, candidate.Creator, source) {
			return 0, false
		}
		lowest = min(lowest, boost)
	}
	return lowest, true
}
