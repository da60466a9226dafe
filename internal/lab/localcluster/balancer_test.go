package localcluster

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestExchangesRelieveTheFullestCore(t *testing.T) {
	const coreCount, nodeCount = 15, 96
	random := rand.New(rand.NewPCG(1, 2))
	var nodes []*pinnedNode
	for index := range nodeCount {
		nodes = append(nodes, &pinnedNode{region: Regions[index*len(Regions)/nodeCount], core: index % coreCount, load: 0.09 + 0.04*random.Float64()})
	}
	nodes[0].load = 0.22
	describe := func() (highestLoad float64, regionCounts [coreCount]map[string]int) {
		var loads [coreCount]float64
		for _, node := range nodes {
			if regionCounts[node.core] == nil {
				regionCounts[node.core] = map[string]int{}
			}
			regionCounts[node.core][node.region]++
			loads[node.core] += node.load
			highestLoad = max(highestLoad, loads[node.core])
		}
		return highestLoad, regionCounts
	}
	loadBefore, countsBefore := describe()
	exchangeNodes(nodes)
	loadAfter, countsAfter := describe()
	if loadBefore < 0.85 || loadAfter > 0.75 {
		t.Errorf("the fullest core's load went from %.2f to %.2f, expected over 0.85 and under 0.75", loadBefore, loadAfter)
	}
	if !reflect.DeepEqual(countsAfter, countsBefore) {
		t.Errorf("nodes by core and region = %v, expected %v", countsAfter, countsBefore)
	}
}

func TestLightlyLoadedNodesStayOnTheirCores(t *testing.T) {
	nodes := []*pinnedNode{{core: 0, load: 0.2}, {core: 0, load: 0.2}, {core: 1}, {core: 1}}
	exchangeNodes(nodes)
	for index, node := range nodes {
		if node.core != index/2 {
			t.Errorf("node %d is on core %d, expected %d", index, node.core, index/2)
		}
	}
}
