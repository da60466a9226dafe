package meta

import (
	"bytes"
	"context"
	"encoding/json"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// maxPendingRequests limits the proposals, and the confirmations, that wait on the leader.
const maxPendingRequests = 4096

// proposal is one change that waits on the leader.
type proposal struct {
	// change replaces fields of its argument. After an error it has replaced at most Changes.
	change func(*State) error
	done   func(error)
	// failure is the error of change. It may depend on earlier changes of the batch, so it is
	// reported only once the batch is committed.
	failure error
}

// leaderState holds the requests of the current term. At most one log entry is in flight, and the
// proposals that arrive meanwhile share the next one.
type leaderState struct {
	confirmations      map[uint64]*transport.Request
	lastConfirmationID uint64
	queued             []proposal
	inFlight           []proposal
	inFlightData       []byte // The encoded State of the entry in flight, or nil.
	pushedVersion      uint64
	pushed             chan struct{} // Closed when the push of pushedVersion has ended.
}

// UpdateMap commits change(current map) if this node is the leader. change runs on the voter's
// goroutine, and returns its argument to change nothing. Errors are *api.Error.
// change does not run if a request with the ID of requested has succeeded before.
func (s *Service) UpdateMap(ctx context.Context, requested Change, change func(*shardmap.Map) (*shardmap.Map, error)) error {
	modifyState := func(state *State) (uint64, error) {
		changed, err := change(state.Map)
		if err != nil {
			return 0, err
		}
		for _, id := range listAddedNodes(state.Map, changed) {
			if err := s.checkOpFormat(state, id); err != nil {
				return 0, err
			}
		}
		state.Map = changed
		return 0, nil
	}
	return s.updateState(ctx, func(state *State) error {
		_, err := state.applyOnce(requested, modifyState)
		return err
	})
}

func listAddedNodes(previous, next *shardmap.Map) (ids []shardmap.NodeID) {
	for _, node := range next.Nodes {
		if _, found := previous.FindNode(node.ID); !found {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// RaiseOpFormat commits a catalog whose OpFormat is at least opFormat, if this node is the leader.
// It fails if the map has a node that checkedMap, whose nodes read that format, lacks.
func (s *Service) RaiseOpFormat(ctx context.Context, opFormat int, checkedMap *shardmap.Map) error {
	return s.updateState(ctx, func(state *State) error {
		if added := listAddedNodes(checkedMap, state.Map); len(added) > 0 {
			return api.Errorf(api.CodeMembershipConflict, "nodes %v were added after the op formats were checked", added)
		}
		if next := *state.Catalog; next.OpFormat < opFormat {
			next.Version, next.OpFormat = next.Version+1, opFormat
			if next.HasOpFormat4() && next.ComputeClusterID() == "" {
				// An earlier version drew the secret with the first collection. Its leader would replace this one, but is now refused.
				next.Secret = shard.NewSecret()
			}
			state.Catalog = &next
		}
		return nil
	})
}

func (s *Service) updateState(ctx context.Context, change func(*State) error) error {
	failures := make(chan error, 1)
	s.driver.submitProposal(proposal{change: change, done: func(failure error) { failures <- failure }})
	select {
	case failure := <-failures:
		return failure
	case <-ctx.Done():
		return api.Errorf(api.CodeOutcomeUnknown, "the change was not committed in time (%v); it may take effect", ctx.Err())
	}
}

func (d *driver) newNotLeaderError() error {
	return api.Errorf(api.CodeSchemaLeaderUnreachable, "node %s is not the schema leader, or is overloaded; nothing was changed", d.service.options.Self.ID)
}

// getNewestState prefers the Cache if it is ahead, as it is after every voter has lost its disk.
func (d *driver) getNewestState() *encodedState {
	if cached := d.service.Cache().durable.Load(); cached.getVersion() > d.committed.getVersion() {
		return cached
	}
	return d.committed
}

func (d *driver) handleConfirm(request *transport.Request) {
	var callerVersion uint64
	if err := json.Unmarshal(request.Body, &callerVersion); err != nil {
		request.ReplyError(err)
		return
	}
	refuse := func() { ReplyAsLeader(request, nil, d.newNotLeaderError()) }
	isPosted := d.post(func() {
		d.lastConfirmationID++
		switch {
		case callerVersion > d.getNewestState().getVersion():
			d.service.Cache().Refresh(request.From)
			refuse()
		case d.voter != nil && len(d.confirmations) < maxPendingRequests && d.voter.ConfirmLeadership(d.lastConfirmationID):
			d.confirmations[d.lastConfirmationID] = request
		default:
			refuse()
		}
	})
	if !isPosted {
		refuse()
	}
}

func (d *driver) answerConfirmations(ids []uint64) {
	for _, id := range ids {
		if request := d.confirmations[id]; request != nil {
			delete(d.confirmations, id)
			ReplyAsLeader(request, nil, nil)
		}
	}
}

func (d *driver) handlePropose(request *transport.Request) {
	var received command
	if err := json.Unmarshal(request.Body, &received); err != nil {
		request.ReplyError(err)
		return
	}
	var result any
	d.submitProposal(proposal{
		change: func(state *State) (err error) {
			result, err = received.apply(state)
			return err
		},
		done: func(err error) { ReplyAsLeader(request, result, err) },
	})
}

func (d *driver) submitProposal(next proposal) {
	isPosted := d.post(func() {
		if d.service.IsLeader() && len(d.queued) < maxPendingRequests {
			d.queued = append(d.queued, next)
		} else {
			next.done(d.newNotLeaderError())
		}
	})
	if !isPosted {
		next.done(d.newNotLeaderError())
	}
}

// proposeBatch turns the queued proposals into one log entry, and reports whether it proposed one.
func (d *driver) proposeBatch() bool {
	base := d.getNewestState()
	if !d.status.Load().CanPropose || (base.State != nil && len(d.queued) == 0) {
		return false
	}
	if base.State == nil && !d.mayCreateCluster() {
		return false
	}
	next := *d.initialState
	if base.State != nil {
		next = *base.State
	}
	batch := d.queued
	d.queued = nil
	for index := range batch {
		batch[index].failure = batch[index].change(&next)
	}
	if base.State != nil && next == *base.State {
		d.finishBatch(batch, base)
		return false
	}
	next.Version++
	data, err := next.encode()
	if err != nil {
		failProposals(batch, err)
		return false
	}
	d.inFlight, d.inFlightData = batch, data
	d.voter.Propose(data, selectVoters(next.Map.Nodes))
	return true
}

func (d *driver) publishCommitted() {
	if bytes.Equal(d.committed.data, d.inFlightData) {
		d.finishBatch(d.inFlight, d.committed)
		d.inFlight, d.inFlightData = nil, nil
	} else {
		d.service.enqueueInstallation(d.committed.data, func(error) {})
	}
}

// finishBatch answers the proposals once the nodes have state. A batch that changed nothing waits
// too: it may repeat a change whose push is still running, or was left undone by an earlier leader.
func (d *driver) finishBatch(batch []proposal, state *encodedState) {
	if state.Version != d.pushedVersion {
		pushed := make(chan struct{})
		d.pushedVersion, d.pushed = state.Version, pushed
		// The local Cache comes first, because it resolves the addresses of added nodes.
		d.service.enqueueInstallation(state.data, func(error) {
			d.service.goroutines.Go(func() {
				d.service.pushState(state)
				close(pushed)
			})
		})
	}
	pushed := d.pushed
	d.service.goroutines.Go(func() {
		select {
		case <-pushed:
		case <-d.service.ctx.Done():
		}
		for _, finished := range batch {
			finished.done(finished.failure)
		}
	})
}

// failRequests answers every waiting request when the term or the leader changes.
func (d *driver) failRequests() {
	for _, request := range d.confirmations {
		ReplyAsLeader(request, nil, d.newNotLeaderError())
	}
	clear(d.confirmations)
	failProposals(d.queued, d.newNotLeaderError())
	failProposals(d.inFlight, api.Errorf(api.CodeOutcomeUnknown, "the schema leader %s lost its quorum after proposing the change; it may take effect", d.service.options.Self.ID))
	d.queued, d.inFlight, d.inFlightData = nil, nil, nil
}

func failProposals(proposals []proposal, failure error) {
	for _, failed := range proposals {
		failed.done(failure)
	}
}
