package meta

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/meta/voter"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	voterFileName = "voter"
	tickInterval  = 250 * time.Millisecond
	// reopenInterval is the wait after a disk error, and the tick interval of a node that runs no voter.
	reopenInterval  = 2 * time.Second
	maxQueuedEvents = 4096
)

// driver connects a voter.Voter to the clock, the disk and the transport. Its fields, except events
// and status, belong to the goroutine that executes run.
type driver struct {
	service *Service
	events  chan func()
	status  atomic.Pointer[voter.Status]
	timer   *time.Timer

	voter       *voter.Voter // nil until the node is listed as a voter or addressed as one.
	lastFailure time.Time
	// initialState is proposed, as version 1, by a leader that knows no State.
	initialState *State
	// creationWarningAt is when mayCreateCluster next logs the machines that it waits for.
	creationWarningAt time.Time
	// committed is the newest State that the voter has reported. It can be ahead of the Cache.
	committed *encodedState
	leaderState
}

func newDriver(service *Service, initialState *State) *driver {
	d := &driver{service: service, events: make(chan func(), maxQueuedEvents), timer: time.NewTimer(reopenInterval), initialState: initialState, committed: &encodedState{}}
	d.confirmations = map[uint64]*transport.Request{}
	d.status.Store(&voter.Status{})
	return d
}

// VoterStatus describes this node's voter. It is the zero value on a node that runs none.
func (s *Service) VoterStatus() voter.Status { return *s.driver.status.Load() }

// IsLeader reports whether this node believes that it is the schema leader.
func (s *Service) IsLeader() bool { return s.VoterStatus().Leader == s.options.Self.ID }

// TrustDisk unfences this node's voter, as voter.Voter.TrustDisk describes, and confirms the node's cluster id and shard map. It has no effect after ctx has ended.
func (s *Service) TrustDisk(ctx context.Context) error {
	results := make(chan bool, 1)
	s.driver.post(func() {
		if ctx.Err() == nil {
			isIDConfirmed, isCopyConfirmed := s.Cache().confirmClusterID(), s.Cache().confirmCopy()
			isVoterUnfenced := s.driver.voter != nil && s.driver.voter.TrustDisk()
			results <- isVoterUnfenced || isIDConfirmed || isCopyConfirmed
		}
	})
	select {
	case isUnfenced := <-results:
		if !isUnfenced {
			return errors.New("the node is not a voter, or its disk is empty")
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// post queues an event for the driver's goroutine, and reports whether the queue had room.
func (d *driver) post(event func()) bool {
	select {
	case d.events <- event:
		return true
	default:
		return false
	}
}

func (d *driver) run() {
	defer d.timer.Stop()
	defer d.failRequests()
	for {
		var err error
		select {
		case event := <-d.events:
			event()
		case <-d.timer.C:
			err = d.openVoterIfListed()
			if d.voter != nil {
				d.voter.Tick()
			}
			d.scheduleTick()
		case <-d.service.ctx.Done():
			return
		}
		for d.voter != nil && err == nil {
			err = d.flushVoter()
			if err == nil && !d.proposeBatch() {
				break
			}
		}
		d.discardVoterOnError(err)
	}
}

func (d *driver) scheduleTick() {
	interval := tickInterval
	if d.voter == nil {
		interval = reopenInterval
	}
	d.timer.Reset(concurrency.UntilNextTick(interval))
}

func (d *driver) openVoterIfListed() error {
	if d.voter != nil || !slices.Contains(d.service.Cache().listVoters(), d.service.options.Self.ID) {
		return nil
	}
	return d.openVoter()
}

func (d *driver) openVoter() error {
	if d.voter != nil || time.Since(d.lastFailure) < reopenInterval {
		return nil
	}
	path := d.service.Cache().getPath(voterFileName)
	record, err := readFile(path, d.service.options.Logger)
	if err != nil {
		return err
	}
	d.voter, err = voter.New(voter.Options{
		Self:                 d.service.options.Self.ID,
		Record:               record,
		ListSeeds:            d.service.Cache().listVoters,
		Founders:             selectVoters(d.initialState.Map.Nodes),
		ListAwaitedWitnesses: d.service.listAwaitedWitnesses,
		Random:               rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	d.scheduleTick()
	return nil
}

// discardVoterOnError treats a disk error like a crash: the voter restarts from its file, fenced.
func (d *driver) discardVoterOnError(err error) {
	if err == nil {
		return
	}
	d.service.options.Logger.Error("voter stopped after a disk error", "error", err, "retry_after", reopenInterval)
	d.voter, d.lastFailure = nil, time.Now()
	d.timer.Reset(reopenInterval)
	d.updateStatus(voter.Status{})
}

// handleVoterMessage starts a voter on any node: the sender may need the record of a former voter,
// or know of a change of voters that this node does not.
func (d *driver) handleVoterMessage(request *transport.Request) {
	d.post(func() {
		d.discardVoterOnError(d.openVoter())
		if d.voter == nil {
			return
		}
		if err := d.voter.Receive(request.From, request.Body); err != nil {
			d.service.options.Logger.Warn("invalid voter message", "from", request.From, "error", err)
		}
	})
}

func (d *driver) flushVoter() error {
	output := d.voter.Flush()
	if output.Record != nil {
		if err := writeFile(d.service.Cache().getPath(voterFileName), output.Record); err != nil {
			return err
		}
	}
	for _, message := range output.Messages {
		// The voter resends whatever is lost.
		_ = d.service.options.Transport.Send(message.To, transport.ClassControl, methodVoter, message.Body)
	}
	for _, data := range output.Committed {
		state, err := decodeState(data)
		if err != nil {
			return err
		}
		if state.Version > d.committed.getVersion() {
			d.committed = &encodedState{state, data}
			d.publishCommitted()
		}
	}
	d.answerConfirmations(output.Confirmed)
	d.updateStatus(d.voter.Status())
	return nil
}

func (d *driver) updateStatus(status voter.Status) {
	previous := d.status.Swap(&status)
	if status.Leader != previous.Leader || status.Term != previous.Term {
		d.failRequests()
	}
	if status.Leader != previous.Leader || status.IsFenced != previous.IsFenced || !slices.Equal(status.AwaitedVoters, previous.AwaitedVoters) {
		d.service.options.Logger.Info("voter status changed", "leader", status.Leader, "term", status.Term, "fenced", status.IsFenced, "awaited_voters", status.AwaitedVoters)
	}
}
