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
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/feeddb/feeddb/internal/storagenode"
)

const snapshotRetryInterval = time.Second

func (f *Follower) runPull(pull *Pull) {
	concurrency.GrowStack()
	err := f.pullOnce(pull)
	if failure := f.store.Err(); failure != nil {
		select {
		case f.failed <- failure:
		default:
		}
		return
	}
	if err == nil || f.ctx.Err() != nil {
		return
	}
	if f.selection.IsEmpty() && f.link.Swap(&storageapi.PeerStatus{Node: string(pull.From)}).Reachable {
		f.options.Logger.Warn("cannot follow the source", "source", pull.From, "error", err)
	}
	f.update(func(now time.Duration) { f.mirror.FailPull(pull, now) })
}

func (f *Follower) pullOnce(pull *Pull) error {
	ctx, cancel := context.WithTimeout(f.ctx, PullTimeout)
	defer cancel()
	body, err := f.options.Transport.Call(ctx, pull.From, transport.ClassReplication, methodPull, pull.Body)
	if err != nil {
		return err
	}
	defer transport.Release(body)
	if err := pull.Decode(body); err != nil {
		return err
	}
	if err := f.checkCatalog(pull.From, pull.CatalogVersion()); err != nil {
		return err
	}
	f.adoptTime(&pull.reply)
	if pull.asksForProofs {
		f.link.Store(&storageapi.PeerStatus{Node: string(pull.From), Reachable: true, RoundTrip: f.uptime.Elapsed() - pull.requestedAt})
	}
	return f.applyReply(pull)
}

// checkCatalog asks the cache, because the store publishes a catalog before it has undone its evictions.
func (f *Follower) checkCatalog(source shardmap.NodeID, sourceVersion uint64) error {
	catalog := f.options.Meta.Current().Catalog
	if catalog.Version < sourceVersion {
		f.options.Meta.Refresh(source)
		return fmt.Errorf("the source has catalog version %d, and this node has %d", sourceVersion, catalog.Version)
	}
	f.store.SetCatalog(catalog) // A viewer copy's store follows the cache with a delay.
	return nil
}

// adoptTime ignores a source that serves no shard, since it may have just started with a wrong clock.
// A viewer copy serves only with a current source, so it ignores the others too.
func (f *Follower) adoptTime(reply *pullReply) {
	isConfirmed := slices.ContainsFunc(reply.proofs, func(proof shardProof) bool { return proof.lag <= stream.StaleAfter })
	switch {
	case len(reply.proofs) == 0:
	case isConfirmed || f.selection.IsEmpty():
		f.sourceTime.Store(&sourceTime{reply.wallTime.Add(-f.uptime.Elapsed()), isConfirmed})
	default:
		f.sourceTime.Store(&sourceTime{start: f.sourceTime.Load().start})
	}
}

func (f *Follower) applyReply(pull *Pull) error {
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	if err := f.applyEntries(func(now time.Duration) []stream.Entry { return f.mirror.ReceiveReply(pull, now) }); err != nil {
		return err
	}
	var reclaims []Reclaim
	f.update(func(now time.Duration) { reclaims = f.mirror.FinishPull(pull, now) })
	for _, reclaim := range reclaims {
		if err := f.store.Reclaim(reclaim.Shard, reclaim.Horizon); err != nil {
			return err
		}
	}
	return nil
}

// applyEntries applies what admit returns. The caller holds storeMutex.
func (f *Follower) applyEntries(admit func(now time.Duration) []stream.Entry) error {
	var entries []stream.Entry
	f.update(func(now time.Duration) { entries = admit(now) })
	err := f.store.Apply(entries)
	if err != nil {
		f.update(func(now time.Duration) { f.mirror.FailEntries(entries, now) })
	}
	f.appliedCount.Add(uint64(len(entries)))
	return err
}

// runSnapshots installs one snapshot at a time.
func (f *Follower) runSnapshots() {
	for waitForSignal(f.ctx, f.snapshotSignal) {
		var id shard.ID
		var source shardmap.NodeID
		f.update(func(time.Duration) { id, source = f.mirror.BeginSnapshot() })
		if source == "" {
			continue
		}
		err := f.installSnapshot(id, source)
		concurrency.TrySend(f.stateSignal) // The shard may have left the mirror meanwhile.
		if err != nil && f.ctx.Err() == nil {
			f.options.Logger.Warn("cannot copy a shard to the mirror", "shard", id, "source", source, "error", err)
			concurrency.Sleep(f.ctx, snapshotRetryInterval)
		}
	}
}

func (f *Follower) installSnapshot(id shard.ID, source shardmap.NodeID) error {
	reader, writer := io.Pipe()
	f.goroutines.Go(func() {
		_, err := storagenode.DownloadSnapshot(f.ctx, f.options.Transport, source, id, f.selection.Collections, writer)
		writer.CloseWithError(err)
	})
	_, err := f.store.InstallSnapshot(id, reader)
	reader.Close()
	if err == nil {
		f.snapshotCount.Add(1)
	}
	f.storeMutex.Lock()
	defer f.storeMutex.Unlock()
	applied := f.store.Applied(id)
	return errors.Join(err, f.applyEntries(func(now time.Duration) []stream.Entry { return f.mirror.FinishSnapshot(id, applied, err == nil, now) }))
}
