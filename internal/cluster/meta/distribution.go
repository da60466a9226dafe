package meta

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// The leader pushes each new State to every node. Polls repair a missed push, and tell the leader
// which nodes are up.
const (
	minPollInterval = 500 * time.Millisecond
	// pollIntervalPerNode limits the leader to 250 polls a second at any cluster size.
	pollIntervalPerNode = 4 * time.Millisecond
	// These intervals apply instead once stablePollCount polls in a row have reached one leader.
	minStablePollInterval     = 2 * time.Second
	stablePollIntervalPerNode = 32 * time.Millisecond
	stablePollCount           = 6
	pollTimeout               = 2 * time.Second
	// basePushTimeout plus the poll interval is how long a change waits for a silent node.
	basePushTimeout        = 1500 * time.Millisecond
	minRefreshInterval     = 20 * time.Millisecond
	maxQueuedInstallations = 64
	// fallbackPollCount is the number of random nodes that a node asks when the voters are of no help.
	fallbackPollCount = 3
)

type pollRequest struct {
	Version  uint64           `json:"version"`
	Node     shardmap.Node    `json:"node"`
	OpFormat int              `json:"op_format"` // The newest format of ops that Node reads.
	Process  shardmap.Process `json:"process"`
}

type pollReply struct {
	Leader shardmap.NodeID `json:"leader,omitempty"` // Known only to voters.
	State  []byte          `json:"state,omitempty"`  // Set if it is newer than pollRequest.Version.
	// IsUnconfirmed is set if the node has no State, or satisfies Cache.IsUnconfirmedCopy.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`

	isReceived bool
}

// installation is an encoded committed State on its way into the Cache.
type installation struct {
	data []byte
	done func(error)
}

// contactTable records the last poll from each node.
type contactTable struct {
	mutex    sync.Mutex
	contacts map[shardmap.NodeID]contact
}

type contact struct {
	node         shardmap.Node
	opFormat     int
	stateVersion uint64
	process      shardmap.Process
	time         time.Time
}

// CheckOpFormat returns an *api.Error if the last poll from node id shows that it cannot read the catalog's op format.
func (s *Service) CheckOpFormat(id shardmap.NodeID) error {
	return s.checkOpFormat(s.Cache().Current(), id)
}

func (s *Service) checkOpFormat(state *State, id shardmap.NodeID) error {
	s.contacts.mutex.Lock()
	defer s.contacts.mutex.Unlock()
	if last, found := s.contacts.contacts[id]; found && state != nil && last.opFormat < state.Catalog.OpFormat {
		return api.Errorf(api.CodeMembershipConflict, "node %s runs a version that cannot read the cluster's op format %d; upgrade it first", id, state.Catalog.OpFormat)
	}
	return nil
}

// checkFirstState is checkOpFormat for a node without a State.
// A router of version 0.3.0 passes /readyz once it has any State, although all its calls are refused.
func (s *Service) checkFirstState(state *State, id shardmap.NodeID) error {
	s.contacts.mutex.Lock()
	hasState := s.contacts.contacts[id].stateVersion > 0
	s.contacts.mutex.Unlock()
	if hasState {
		return nil
	}
	return s.checkOpFormat(state, id)
}

// ListLiveNodes returns the nodes that have polled this node recently, as they describe themselves,
// whether or not they are in the map. Only the leader is polled by all.
func (s *Service) ListLiveNodes() map[shardmap.NodeID]shardmap.Node {
	timeout := s.LivenessTimeout()
	s.contacts.mutex.Lock()
	defer s.contacts.mutex.Unlock()
	maps.DeleteFunc(s.contacts.contacts, func(_ shardmap.NodeID, last contact) bool { return time.Since(last.time) > timeout })
	live := map[shardmap.NodeID]shardmap.Node{s.options.Self.ID: s.options.Self}
	for id, last := range s.contacts.contacts {
		live[id] = last.node
	}
	return live
}

// ListProcesses returns the process that made the last poll of each node in ListLiveNodes.
func (s *Service) ListProcesses() map[shardmap.NodeID]shardmap.Process {
	s.contacts.mutex.Lock()
	defer s.contacts.mutex.Unlock()
	processes := map[shardmap.NodeID]shardmap.Process{}
	for id, last := range s.contacts.contacts {
		processes[id] = last.process
	}
	return processes
}

// LivenessTimeout is the time within which every reachable node polls a leader.
func (s *Service) LivenessTimeout() time.Duration {
	return s.getStablePollInterval() + 2*s.getPollInterval() + pollTimeout
}

func (t *contactTable) recordContact(poll pollRequest) (isFirst bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.contacts == nil {
		t.contacts = map[shardmap.NodeID]contact{}
	}
	_, found := t.contacts[poll.Node.ID]
	t.contacts[poll.Node.ID] = contact{poll.Node, poll.OpFormat, poll.Version, poll.Process, time.Now()}
	return !found
}

func (s *Service) getPollInterval() time.Duration {
	return max(minPollInterval, time.Duration(len(s.Cache().listNodes()))*pollIntervalPerNode)
}

func (s *Service) getStablePollInterval() time.Duration {
	return max(minStablePollInterval, time.Duration(len(s.Cache().listNodes()))*stablePollIntervalPerNode)
}

func (s *Service) runPolls() {
	var leader shardmap.NodeID
	for successCount := 0; s.ctx.Err() == nil; {
		if s.Cache().IsUnconfirmedCopy() {
			s.pollCopyWitnesses()
		}
		if leader == "" {
			leader = s.discoverLeader()
		}
		polled := leader
		if polled != "" {
			leader = s.pollNode(s.ctx, polled).Leader
		}
		if s.IsLeader() {
			s.pollSilentMembers()
		}
		s.Cache().retrySave()
		interval := s.getPollInterval()
		successCount++
		if leader == "" || leader != polled {
			successCount = 0
		} else if successCount >= stablePollCount {
			interval = s.getStablePollInterval()
		}
		concurrency.WaitForTick(s.ctx, interval)
		if successCount >= stablePollCount {
			// Polls that are aligned to the wall clock share the leader's wakeups.
			concurrency.Sleep(s.ctx, minPollInterval-time.Duration(time.Now().UnixNano())%minPollInterval)
		}
	}
}

// pollSilentMembers gives the leader's address to members that know no current node, as on an empty or old disk.
func (s *Service) pollSilentMembers() {
	live := s.ListLiveNodes()
	for _, node := range s.Cache().listNodes() {
		if _, isLive := live[node.ID]; !isLive {
			s.Cache().Refresh(node.ID)
		}
	}
}

// discoverLeader polls the voters. If none answers, they may all have been replaced, so it asks
// random nodes for a newer State.
func (s *Service) discoverLeader() shardmap.NodeID {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	voters := s.Cache().listVoters()
	replies := make(chan pollReply, len(voters))
	for _, id := range voters {
		s.goroutines.Go(func() { replies <- s.pollNode(ctx, id) })
	}
	isAnswered := false
	for range voters {
		reply := <-replies
		if reply.Leader != "" {
			return reply.Leader
		}
		isAnswered = isAnswered || reply.isReceived
	}
	if !isAnswered || s.Cache().Current() == nil {
		nodes := slices.Concat(s.Cache().listNodes(), s.Cache().options.Seeds)
		for range fallbackPollCount {
			s.Cache().Refresh(nodes[rand.IntN(len(nodes))].ID)
		}
	}
	return ""
}

// pollNode installs the target's State if it is newer. It returns the zero value if the call fails.
func (s *Service) pollNode(ctx context.Context, target shardmap.NodeID) pollReply {
	if target == s.options.Self.ID {
		return pollReply{Leader: s.VoterStatus().Leader}
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	request := pollRequest{Version: s.Cache().durable.Load().getVersion(), Node: s.options.Self, OpFormat: schema.LatestOpFormat, Process: s.describeProcess()}
	reply := pollReply{isReceived: true}
	if CallJSON(ctx, s.options.Transport, target, methodPoll, request, &reply) != nil {
		return pollReply{}
	}
	recordAnswer := func(err error) {
		if err == nil {
			s.polledNodes.Store(target, nil)
		}
		if err == nil && s.Cache().IsUnconfirmedCopy() {
			s.recordCopyWitness(target, !reply.IsUnconfirmed)
		}
	}
	if reply.State != nil {
		s.enqueueInstallation(reply.State, recordAnswer)
	} else {
		recordAnswer(nil)
	}
	return reply
}

func (s *Service) handlePoll(request *transport.Request) {
	var poll pollRequest
	if err := json.Unmarshal(request.Body, &poll); err != nil {
		request.ReplyError(err)
		return
	}
	poll.Node.ID = request.From
	isFirstContact := s.contacts.recordContact(poll)
	reply := pollReply{Leader: s.VoterStatus().Leader, IsUnconfirmed: s.Cache().Current() == nil || s.Cache().IsUnconfirmedCopy()}
	local := s.Cache().durable.Load()
	if err := s.checkFirstState(local.State, request.From); err != nil {
		if isFirstContact {
			s.options.Logger.Warn("refused a peer", "peer", request.From, "error", err)
		}
	} else if local.getVersion() > poll.Version {
		reply.State = local.data
	} else if local.getVersion() < poll.Version {
		s.Cache().newerCaller.Store(&poll.Node)
		s.Cache().Refresh(request.From)
	}
	ReplyJSON(request, reply)
}

// runRefreshes polls each source on its own goroutine, so that a silent one delays no other.
func (s *Service) runRefreshes() {
	for {
		select {
		case source := <-s.Cache().refreshRequests:
			s.goroutines.Go(func() {
				s.pollNode(s.ctx, source)
				concurrency.Sleep(s.ctx, minRefreshInterval)
				s.Cache().refreshSources.Delete(source)
			})
		case <-s.ctx.Done():
			return
		}
	}
}

// pushState returns once every node of the map has installed state, has failed, or has timed out.
func (s *Service) pushState(state *encodedState) {
	timeout := basePushTimeout + s.getPollInterval()
	finished := make(chan struct{}, len(state.Map.Nodes))
	for _, node := range state.Map.Nodes {
		if s.checkFirstState(state.State, node.ID) != nil {
			finished <- struct{}{}
			continue
		}
		s.options.Transport.Go(node.ID, transport.ClassControl, methodInstall, state.data, timeout, func([]byte, error) { finished <- struct{}{} })
	}
	for range state.Map.Nodes {
		select {
		case <-finished:
		case <-s.ctx.Done():
		}
	}
}

func (s *Service) handleInstall(request *transport.Request) {
	s.enqueueInstallation(slices.Clone(request.Body), func(err error) {
		if err != nil {
			request.ReplyError(err)
		} else {
			request.Reply(nil)
		}
	})
}

func (s *Service) enqueueInstallation(data []byte, done func(error)) {
	select {
	case s.installations <- installation{data, done}:
	default:
		done(errors.New("the queue of metadata installations is full"))
	}
}

func (s *Service) runInstallations() {
	for {
		select {
		case next := <-s.installations:
			state, err := decodeState(next.data)
			if err == nil {
				err = s.Cache().installEncoded(&encodedState{state, next.data})
			}
			if err != nil {
				s.options.Logger.Error("cannot install metadata", "error", err)
			}
			next.done(err)
		case <-s.ctx.Done():
			return
		}
	}
}
