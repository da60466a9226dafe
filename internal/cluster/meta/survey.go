package meta

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// A node that starts with a cluster id cannot tell whether its data directory is the right one, so it surveys the ids of
// other nodes. The transport separates nodes with different ids in any case. The survey decides which of them stops,
// and whether a node without an id may adopt this one.
const (
	maxSurveyedNodesPerRegion = 16
	// surveyQuerySpacing lets the first answer end a survey before most queries are sent.
	surveyQuerySpacing = 10 * time.Millisecond
	minSurveyInterval  = 100 * time.Millisecond
	maxSurveyInterval  = 2 * time.Second
)

// machineSet holds one node of each machine, by region and machine name.
type machineSet map[[2]string]shardmap.NodeID

func (s machineSet) addNode(node shardmap.Node) { s[[2]string{node.Region, node.Machine}] = node.ID }

func (s machineSet) containsMachine(node shardmap.Node) bool {
	_, found := s[[2]string{node.Region, node.Machine}]
	return found
}

func (s machineSet) listNodes() []shardmap.NodeID { return slices.Sorted(maps.Values(s)) }

// survey holds the machines that have answered with each cluster id, including this node's.
type survey map[string]machineSet

// addAnswer ignores routers and readers, because their directories hold only copies, and may be empty at each start.
func (s survey) addAnswer(node shardmap.Node, clusterID string) {
	if !hasPersistentDisk(node) {
		return
	}
	if s[clusterID] == nil {
		s[clusterID] = machineSet{}
	}
	s[clusterID].addNode(node)
}

func (s survey) countEmptyMachinesFor(clusterID string) {
	empty := s[""]
	delete(s, "")
	for machine, id := range empty {
		if s[clusterID] == nil {
			s[clusterID] = machineSet{}
		}
		s[clusterID][machine] = id
	}
}

func hasPersistentDisk(node shardmap.Node) bool {
	return node.HasRole(shardmap.RoleStorage) || node.HasRole(shardmap.RoleMeta)
}

// evaluate reports whether the answers confirm clusterID, which at least minMachineCount machines must have.
// It returns an error if more machines, and at least minRefusalCount, have another id.
func (s survey) evaluate(clusterID string, minMachineCount, minRefusalCount int) (isConfirmed bool, err error) {
	matchCount := len(s[clusterID])
	isConfirmed = matchCount >= max(minMachineCount, len(s[""]))
	for otherID, machines := range s {
		if otherID == "" || otherID == clusterID || len(machines) < matchCount {
			continue
		}
		if len(machines) > matchCount && len(machines) >= minRefusalCount {
			return false, fmt.Errorf("%w: it holds data of cluster %s, but the nodes %v hold data of cluster %s", transport.ErrOtherCluster, cmp.Or(clusterID, "(without collections)"), machines.listNodes(), otherID)
		}
		isConfirmed = false
	}
	return isConfirmed, nil
}

// listDissenters returns one node of each machine that has answered with another id than clusterID, or with none.
func (s survey) listDissenters(clusterID string) []shardmap.NodeID {
	dissenters := machineSet{}
	for otherID, machines := range s {
		if otherID != clusterID {
			maps.Copy(dissenters, machines)
		}
	}
	return dissenters.listNodes()
}

// WaitForSurvey returns once the first survey has ended without a call to Options.OnOtherCluster.
func (s *Service) WaitForSurvey(ctx context.Context) error {
	select {
	case <-s.surveyed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// CheckClusterID returns an error while this node's cluster id is unconfirmed, and most machines that answer lack it.
// One such machine suffices if the data directory is of another deployment.
func (s *Service) CheckClusterID() error {
	if dissenters := s.dissenters.Load(); dissenters != nil && !s.Cache().identity.Load().IsConfirmed {
		return s.newUnconfirmedError(*dissenters)
	}
	return nil
}

func (s *Service) newUnconfirmedError(dissenters []shardmap.NodeID) error {
	return fmt.Errorf("the data directory holds data of cluster %s, but the nodes %v hold none of it; start the remaining nodes first; then, if they are a new cluster, empty the directory, "+
		"and if they have lost their disks, run 'feeddb node trust-disk %s' with the --url of this node", s.Cache().ClusterID(), dissenters, s.options.Self.ID)
}

func (s *Service) runSurveys() {
	if err := s.checkMemberVersions(); err != nil {
		s.options.OnUnsupportedVersion(err)
		return
	}
	for interval := minSurveyInterval; ; interval = min(2*interval, maxSurveyInterval) {
		isFinished, err := s.runSurvey()
		if err != nil {
			s.options.OnOtherCluster(err)
			return
		}
		if interval == minSurveyInterval {
			close(s.surveyed)
		}
		if s.Cache().ClusterID() == "" {
			_, err = s.Cache().Wait(s.ctx)
		}
		if isFinished || err != nil || !concurrency.Sleep(s.ctx, interval) {
			return
		}
	}
}

func (s *Service) runSurvey() (isFinished bool, err error) {
	cache := s.Cache()
	own := *cache.identity.Load()
	if own.IsConfirmed || own.ClusterID == "" && own.StateVersion == 0 {
		return !own.AcceptsUndisputed, nil
	}
	surveyed := s.selectSurveyedNodes()
	answers, isConfirmed := s.collectAnswers(own, surveyed)
	if state := cache.Current(); state != nil && len(state.Catalog.Collections) == 0 {
		// Such a directory has no data to spread, and the empty nodes may be founders that have not started before.
		answers.countEmptyMachinesFor(own.ClusterID)
	}
	mayBeInNewCluster := cache.mayBeInNewCluster(surveyed, answers[own.ClusterID])
	if !isConfirmed {
		mapCount, initialCount := countPersistentMachines(cache.listNodes()), countPersistentMachines(cache.options.InitialNodes)
		// In a cluster of two machines, one must suffice after the other has lost its disk.
		isConfirmed, err = answers.evaluate(own.ClusterID, min(2, max(mapCount, initialCount, 2)-1), min(mapCount/2+1, initialCount/2+1, maxSurveyedNodesPerRegion))
		isConfirmed = isConfirmed && !mayBeInNewCluster
	}
	if err != nil || own.ClusterID == "" {
		return isConfirmed, err
	}
	dissenters := answers.listDissenters(own.ClusterID)
	switch {
	case isConfirmed:
		cache.confirmClusterID()
	case len(dissenters) == 0 || len(dissenters) <= len(answers[own.ClusterID]) && !mayBeInNewCluster:
		s.dissenters.Store(nil)
		if len(dissenters) > 0 && !s.hasLoggedTie.Swap(true) {
			s.options.Logger.Warn("the cluster id is not confirmed", "error", s.newUnconfirmedError(dissenters))
		}
	case cache.isProvisional.Load():
		err = fmt.Errorf("%w: it is empty, and the router has followed cluster %s from memory, of which the nodes %v hold no data", transport.ErrOtherCluster, own.ClusterID, dissenters)
	case s.dissenters.Swap(&dissenters) == nil:
		s.options.Logger.Warn("the cluster id is not confirmed", "error", s.CheckClusterID())
	}
	cache.setUndisputed(len(dissenters) == 0 && len(answers[own.ClusterID]) > 0 && !mayBeInNewCluster)
	return isConfirmed, err
}

func countPersistentMachines(nodes []shardmap.Node) int {
	machines := machineSet{}
	for _, node := range nodes {
		if hasPersistentDisk(node) {
			machines.addNode(node)
		}
	}
	return len(machines)
}

// collectAnswers returns early if a node has confirmed the id in own. If own has none, it counts every node that it may adopt as agreeing.
func (s *Service) collectAnswers(own transport.Identity, nodes []shardmap.Node) (answers survey, isConfirmed bool) {
	type result struct {
		node     shardmap.Node
		identity transport.Identity
		err      error
	}
	answers = survey{}
	answers.addAnswer(s.options.Self, own.ClusterID)
	results := make(chan result, len(nodes))
	for remainingCount := len(nodes); remainingCount > 0; {
		var nextQuery <-chan time.Time
		if len(nodes) > 0 {
			node := nodes[0]
			nodes, nextQuery = nodes[1:], time.After(surveyQuerySpacing)
			s.goroutines.Go(func() {
				ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
				defer cancel()
				identity, err := s.options.Transport.QueryIdentity(ctx, node)
				results <- result{node, identity, err}
			})
		}
		select {
		case <-nextQuery:
		case received := <-results:
			remainingCount--
			if peer := received.identity; received.err == nil {
				if own.ClusterID == "" && !own.HasDivergedFrom(peer) {
					peer.ClusterID = ""
				}
				answers.addAnswer(received.node, peer.ClusterID)
				if peer.ClusterID == own.ClusterID && peer.IsConfirmed {
					return answers, true
				}
			}
		}
	}
	return answers, false
}

// selectSurveyedNodes returns a random sample of each region, this node's region first. It includes the
// addresses in the configuration, because those in the map of a wrong data directory belong to the other cluster.
func (s *Service) selectSurveyedNodes() []shardmap.Node {
	byAddress := map[[2]string]shardmap.Node{}
	for _, node := range s.Cache().listConfiguredNodes() {
		byAddress[[2]string{string(node.ID), node.Address}] = node
	}
	for _, member := range s.Cache().listNodes() {
		if node, found := s.options.Transport.ResolveNode(member.ID); found {
			byAddress[[2]string{string(node.ID), node.Address}] = node
		}
	}
	candidates := slices.Collect(maps.Values(byAddress))
	var local, remote []shardmap.Node
	counts := map[string]int{}
	for _, index := range rand.Perm(len(candidates)) {
		node := candidates[index]
		if node.ID == s.options.Self.ID || counts[node.Region] == maxSurveyedNodesPerRegion {
			continue
		}
		counts[node.Region]++
		if node.Region == s.options.Self.Region {
			local = append(local, node)
		} else {
			remote = append(remote, node)
		}
	}
	return append(local, remote...)
}
