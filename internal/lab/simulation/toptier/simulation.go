// Package toptier runs the production code of the top tier, the index and routing.Gather on a simulated clock and network,
// and checks every answer against brute force. A seed determines a run. docs/internals/simulation.md lists the checks.
//
// Replication is a model: each shard has one log, of which each replica has applied a prefix.
package toptier

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	homeRegion    = "a"
	homeRoundTrip = 200 * time.Microsecond
	// runTime is the simulated time of a run, before simulation.timeScale multiplies it.
	runTime = 24 * time.Second
	// The seeds from firstBatchedSeed on have a node for each shard and bursts of queries, so that routers batch their calls.
	firstBatchedSeed = 1 << 32
	// From firstWeightedSeed to firstBatchedSeed, some queries have weighted sources.
	firstWeightedSeed = 1 << 31
	// From firstTextMatchSeed to twice that, some have a text_match.
	firstTextMatchSeed = 1 << 29
	// From firstVectorSeed to twice that, entities have vectors and some queries a similarity.
	firstVectorSeed = 1 << 24
	// From firstViewerCopySeed to twice that, the next node of the home region has a copy of each node's viewers.
	firstViewerCopySeed = 1 << 27
)

var startTime = time.Unix(1e9, 0)

// Result describes a run.
type Result struct {
	Counts      map[string]int // By kind of event.
	Fingerprint uint64         // Of all answers and their times.
}

type event struct {
	at  time.Time
	run func()
}

type simulation struct {
	*generator
	now    time.Time
	events []event // By descending time, and for one time by descending order of scheduling.
	// timeScale stretches the workload, so that some runs reach the timeouts of rules.
	timeScale       time.Duration
	isBatched       bool
	hasViewerCopies bool

	catalog   *schema.Catalog
	shards    [shardCount]shardLog
	nodes     []*node // Those of the home region come first.
	routers   []*router
	templates []*template

	counts  map[string]int
	digest  *xxhash.Digest
	failure error
}

// Run simulates one seed. The error names the first violated guarantee.
func Run(seed uint64) (result Result, err error) {
	s := &simulation{generator: &generator{Rand: rand.New(rand.NewPCG(seed, 0))}, now: startTime, counts: map[string]int{}, digest: xxhash.New()}
	s.isBatched = seed >= firstBatchedSeed
	s.hasViewerCopies = firstViewerCopySeed <= seed && seed < 2*firstViewerCopySeed
	s.hasVectors = firstVectorSeed <= seed && seed < 2*firstVectorSeed
	defer func() {
		if cause := recover(); cause != nil {
			s.reportViolation("no panic", "%v\n%s", cause, debug.Stack())
		}
		result = Result{s.counts, s.digest.Sum64()}
		if s.failure != nil {
			err = fmt.Errorf("seed %d %w", seed, s.failure)
		}
	}()
	s.buildCluster()
	s.startWorkload()
	if seed >= firstWeightedSeed && !s.isBatched {
		s.repeatAction(30*time.Millisecond*s.timeScale, s.startWeightedQuery)
	}
	if firstTextMatchSeed <= seed && seed < 2*firstTextMatchSeed {
		s.repeatAction(30*time.Millisecond*s.timeScale, s.startTextMatchQuery)
	}
	if s.hasVectors {
		s.repeatAction(30*time.Millisecond*s.timeScale, s.startSimilarityQuery)
	}
	if !s.drawOneIn(5) {
		s.repeatAction(2*time.Second*s.timeScale, s.injectFault)
	}
	for end := s.now.Add(runTime * s.timeScale); s.failure == nil && s.now.Before(end); {
		next := s.events[len(s.events)-1]
		s.events, s.now = s.events[:len(s.events)-1], next.at
		next.run()
	}
	for _, r := range s.routers {
		r.close()
	}
	for _, n := range s.nodes {
		n.stop()
	}
	return result, nil
}

func (s *simulation) buildCluster() {
	g := s.generator
	s.idCount, s.maxCounter, s.timeScale = pickOne(g, 60, 400, 400, 1000), pickOne(g, 3, 100, 100_000), pickOne[time.Duration](g, 1, 1, 1, 10)
	s.catalog = &schema.Catalog{OpFormat: 4}
	for id := range pickOne[schema.CollectionID](g, 1, 1, 2) {
		s.catalog = s.evolveCatalog(s.catalog, id)
		for range s.idCount {
			s.appendWrite(entityKey{id, s.drawID()}, s.drawState(s.catalog.Collection(id).Fields))
		}
	}
	shardMap := &shardmap.Map{Shards: make([]shardmap.Replicas, shardCount)}
	nodeCount := pickOne(g, 1, 3, 4, 6)
	if s.isBatched {
		nodeCount = shardCount
	}
	s.addRegion(shardMap, homeRegion, nodeCount, homeRoundTrip)
	for id := 0; s.hasViewerCopies && nodeCount > 1 && id < shardCount; id++ {
		shardMap.Regions, shardMap.Shards[id].Log = []string{homeRegion}, []shardmap.NodeID{s.nodes[(id+1)%nodeCount].id}
	}
	s.addRegion(shardMap, "b", pickOne(g, 0, 2), pickOne[time.Duration](g, 12, 22, 75)*time.Millisecond)
	for range pickOne(g, 1, 1, 2) {
		// An entity takes about 200 bytes.
		s.routers = append(s.routers, s.startRouter(shardMap, s.idCount*pickOne(g, 10, 40, 40, 100, 600)))
	}
}

func (s *simulation) addRegion(shardMap *shardmap.Map, region string, nodeCount int, roundTrip time.Duration) {
	for index := range nodeCount {
		n := &node{simulation: s, id: shardmap.NodeID(fmt.Sprint(region, index)), isHome: region == homeRegion, roundTrip: roundTrip}
		for id := index; id < shardCount; id += nodeCount {
			n.assigned.Add(shard.ID(id))
			shardMap.Shards[id].Full = append(shardMap.Shards[id].Full, n.id)
		}
		s.nodes, shardMap.Nodes = append(s.nodes, n), append(shardMap.Nodes, shardmap.Node{ID: n.id, Region: region})
		n.start()
		n.replicate()
		s.repeatAction(100*time.Millisecond, n.replicate)
	}
}

func (s *simulation) findNode(id shardmap.NodeID) *node {
	return s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.id == id })]
}

func (s *simulation) scheduleAfter(delay time.Duration, run func()) {
	at := s.now.Add(max(delay, 0))
	index := sort.Search(len(s.events), func(index int) bool { return !s.events[index].at.After(at) })
	s.events = slices.Insert(s.events, index, event{at, run})
}

func (s *simulation) repeatAction(meanInterval time.Duration, run func()) {
	s.scheduleAfter(s.drawDuration(2*meanInterval), func() {
		run()
		s.repeatAction(meanInterval, run)
	})
}

func (s *simulation) countIf(hasOccurred bool, kind string) {
	if hasOccurred {
		s.counts[kind]++
	}
}

func (s *simulation) reportViolation(guarantee, format string, arguments ...any) {
	if s.failure == nil {
		s.failure = fmt.Errorf("at %v: %s violated: %s", s.now.Sub(startTime), guarantee, fmt.Sprintf(format, arguments...))
	}
}
