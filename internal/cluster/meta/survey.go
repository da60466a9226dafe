package meta

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// The voters decide the cluster id, and a starting node only compares its id with theirs.
const surveyInterval = 250 * time.Millisecond

// acceptsVoterMajority lets a majority of voters with one id decide it while they have no leader.
const acceptsVoterMajority = true

func hasPersistentDisk(node shardmap.Node) bool {
	return node.HasRole(shardmap.RoleStorage) || node.HasRole(shardmap.RoleMeta)
}

func countPersistentMachines(nodes []shardmap.Node) int {
	machines := map[[2]string]bool{}
	for _, node := range nodes {
		if hasPersistentDisk(node) {
			machines[[2]string{node.Region, node.Machine}] = true
		}
	}
	return len(machines)
}

// WaitForSurvey returns once the first comparison has ended without a call to Options.OnOtherCluster.
func (s *Service) WaitForSurvey(ctx context.Context) error {
	select {
	case <-s.surveyed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// CheckClusterID returns an error while this node's cluster id is unconfirmed, and a voter lacks it.
func (s *Service) CheckClusterID() error {
	if dissenters := s.dissenters.Load(); dissenters != nil && len(*dissenters) > 0 && !s.Cache().identity.Load().IsConfirmed {
		return fmt.Errorf("the data directory holds data of cluster %s, but the voters %v hold none of it", s.Cache().ClusterID(), *dissenters)
	}
	return nil
}

func (s *Service) runSurveys() {
	if err := s.checkMemberVersions(); err != nil {
		s.options.OnUnsupportedVersion(err)
		return
	}
	reportSurveyed := sync.OnceFunc(func() { close(s.surveyed) })
	for {
		isFinished, err := s.runSurvey()
		if err != nil {
			s.options.OnOtherCluster(err)
			return
		}
		if reportSurveyed(); isFinished || !concurrency.Sleep(s.ctx, surveyInterval) {
			return
		}
	}
}

func (s *Service) runSurvey() (isFinished bool, err error) {
	cache := s.Cache()
	own := *cache.identity.Load()
	if own.IsConfirmed || own.ClusterID == "" && own.StateVersion == 0 {
		return own.IsConfirmed, nil
	}
	voters := cache.listVoters()
	var holders, dissenters []shardmap.NodeID
	isDecided := s.VoterStatus().Leader != ""
	for id, peer := range s.queryVoters(voters) {
		switch isOther := peer.ClusterID != own.ClusterID && (own.ClusterID != "" || own.HasDivergedFrom(peer)); {
		case isOther && peer.IsConfirmed:
			return false, fmt.Errorf("%w: it holds data of cluster %s, but the voter %s holds data of cluster %s", transport.ErrOtherCluster, own.ClusterID, id, peer.ClusterID)
		case isOther && (peer.ClusterID != "" || len(cache.Current().Catalog.Collections) > 0):
			dissenters = append(dissenters, id)
		default:
			holders, isDecided = append(holders, id), isDecided || peer.IsConfirmed
		}
	}
	if slices.Contains(voters, s.options.Self.ID) {
		holders = append(holders, s.options.Self.ID)
	}
	hasMajority := 2*len(holders) > len(voters) && (len(holders) == len(voters) || !cache.hasOtherDeployment.Load())
	if isDecided || acceptsVoterMajority && hasMajority {
		cache.confirmClusterID()
	}
	s.dissenters.Store(&dissenters)
	cache.setUndisputed(len(dissenters) == 0 && len(holders) > 0 && !cache.hasOtherDeployment.Load())
	return false, nil
}

func (s *Service) queryVoters(voters []shardmap.NodeID) map[shardmap.NodeID]transport.Identity {
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	identities := map[shardmap.NodeID]transport.Identity{}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, id := range voters {
		if node, found := s.options.Transport.ResolveNode(id); found && id != s.options.Self.ID {
			queries.Go(func() {
				if identity, err := s.options.Transport.QueryIdentity(ctx, node); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					identities[id] = identity
				}
			})
		}
	}
	queries.Wait()
	return identities
}
