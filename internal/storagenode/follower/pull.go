package follower

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/feeddb/feeddb/internal/storagenode"
)

const (
	pullTimeout           = 5 * time.Second
	pullRetryInterval     = 100 * time.Millisecond
	snapshotRetryInterval = time.Second
)

// puller is the state of the goroutine that reads the outbox.
type puller struct {
	*Follower
	mapEpoch    uint64
	cursor      cursor
	nextProofAt time.Duration
	reply       pullReply
}

func (f *Follower) getSource() shardmap.NodeID {
	self, _ := f.options.Meta.Current().Map.FindNode(f.options.Self)
	return self.Source
}

func (f *Follower) runPulls() {
	p := puller{Follower: f}
	for f.ctx.Err() == nil {
		source := f.getSource()
		err := p.pullOnce(source)
		if f.store.Err() != nil {
			f.failed <- f.store.Err()
			return
		}
		if err == nil || f.ctx.Err() != nil {
			continue
		}
		if f.link.Swap(&storageapi.PeerStatus{Node: string(source)}).Reachable {
			f.options.Logger.Warn("cannot follow the source", "source", source, "error", err)
		}
		concurrency.Sleep(f.ctx, pullRetryInterval)
	}
}

func (p *puller) pullOnce(source shardmap.NodeID) error {
	if epoch := p.options.Meta.Current().Map.Epoch; epoch != p.mapEpoch {
		if err := p.followMap(); err != nil {
			return err
		}
		p.mapEpoch = epoch
	}
	if source == "" {
		return fmt.Errorf("the shard map gives %s no source", p.options.Self)
	}
	ctx, cancel := context.WithTimeout(p.ctx, pullTimeout)
	defer cancel()
	requestedAt := p.uptime.Elapsed()
	request := pullRequest{p.cursor, max(0, p.nextProofAt-requestedAt)}
	body, err := p.options.Transport.Call(ctx, source, transport.ClassReplication, methodPull, request.encode())
	if err != nil {
		return err
	}
	defer transport.Release(body)
	if err := p.reply.decode(body); err != nil {
		return err
	}
	if err := p.checkCatalog(source, p.reply.catalogVersion); err != nil {
		return err
	}
	if request.waitTime == 0 {
		p.nextProofAt = requestedAt + proofInterval
		p.adoptTime(&p.reply)
		p.link.Store(&storageapi.PeerStatus{Node: string(source), Reachable: true, RoundTrip: p.uptime.Elapsed() - requestedAt})
	}
	p.cursor = p.reply.next
	return p.applyReply(&p.reply, requestedAt)
}

// checkCatalog asks the cache, because the store publishes a catalog before it has undone its evictions.
func (f *Follower) checkCatalog(source shardmap.NodeID, sourceVersion uint64) error {
	if version := f.options.Meta.Current().Catalog.Version; version < sourceVersion {
		f.options.Meta.Refresh(source)
		return fmt.Errorf("the source has catalog version %d, and this node has %d", sourceVersion, version)
	}
	return nil
}

// adoptTime ignores a source that serves no shard, since it may have just started with a wrong clock.
func (f *Follower) adoptTime(reply *pullReply) {
	if len(reply.proofs) == 0 {
		return
	}
	isConfirmed := slices.ContainsFunc(reply.proofs, func(proof shardProof) bool { return proof.lag <= stream.StaleAfter })
	f.sourceTime.Store(&sourceTime{reply.wallTime.Add(-f.uptime.Elapsed()), isConfirmed})
}

func (f *Follower) applyReply(reply *pullReply, requestedAt time.Duration) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.applyEntries(reply.entries); err != nil || len(reply.proofs) == 0 {
		return err
	}
	var proven shard.Set
	for _, proof := range reply.proofs {
		proven.Add(proof.shard)
		if state := f.shards[proof.shard]; state != nil && state.admitProof(proof, requestedAt) {
			if err := f.store.Reclaim(proof.shard, proof.horizon); err != nil {
				return err
			}
		}
	}
	for id, state := range f.shards {
		if state != nil && state.phase == phaseServing && !proven.Contains(shard.ID(id)) {
			state.phase = phaseUnproven // The source has taken the shard out of service.
		}
	}
	f.publishFreshness()
	f.lastProofAt.Store(int64(requestedAt))
	concurrency.TrySend(f.snapshotSignal)
	return nil
}

// applyEntries overwrites entries. The caller holds the mutex.
func (f *Follower) applyEntries(entries []stream.Entry) error {
	entries = slices.DeleteFunc(entries, func(entry stream.Entry) bool {
		return f.shards[entry.Shard] == nil || !f.shards[entry.Shard].admitEntry(entry)
	})
	err := f.store.Apply(entries)
	if err != nil {
		// The vectors of these shards are now ahead of the store.
		for _, entry := range entries {
			f.shards[entry.Shard].phase = phaseNeedsSnapshot
		}
		f.publishFreshness()
	}
	f.appliedCount.Add(uint64(len(entries)))
	return err
}

// runSnapshots installs one snapshot at a time.
func (f *Follower) runSnapshots() {
	for f.ctx.Err() == nil {
		f.mutex.Lock()
		index := slices.IndexFunc(f.shards[:], func(state *shardCopy) bool { return state != nil && state.phase == phaseNeedsSnapshot })
		if index >= 0 {
			*f.shards[index] = shardCopy{phase: phaseInstalling}
		}
		f.mutex.Unlock()
		if index < 0 {
			select {
			case <-f.snapshotSignal:
			case <-f.ctx.Done():
			}
		} else if err := errors.Join(f.installSnapshot(shard.ID(index)), f.followMap()); err != nil {
			f.options.Logger.Warn("cannot copy a shard from the source", "shard", index, "error", err)
			concurrency.Sleep(f.ctx, snapshotRetryInterval)
		}
	}
}

func (f *Follower) installSnapshot(id shard.ID) error {
	reader, writer := io.Pipe()
	f.goroutines.Go(func() {
		_, err := storagenode.DownloadSnapshot(f.ctx, f.options.Transport, f.getSource(), id, schema.CollectionSet{}, writer)
		writer.CloseWithError(err)
	})
	vector, err := f.store.InstallSnapshot(id, reader)
	reader.Close()

	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err != nil {
		*f.shards[id] = shardCopy{phase: phaseNeedsSnapshot}
		return err
	}
	return f.applyEntries(f.shards[id].finishSnapshot(vector))
}
