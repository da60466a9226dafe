package replication

import (
	"fmt"
	"iter"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	// packingDelayTicks is how long a full replica is unreachable before its peers pack what it lacks.
	packingDelayTicks = 5
	// maxPacksPerApply bounds the packs among which pack.Coalescer searches for each entity.
	maxPacksPerApply = 16
)

// StreamID names a stream.
type StreamID struct {
	Shard  shard.ID
	Origin stream.Origin
}

// StreamID returns the stream of the entries.
func (r *Run) StreamID() StreamID { return StreamID{r.Shard(), r.origin} }

// After returns the sequence number before that of the first entry.
func (r *Run) After() uint64 { return r.after }

// IsPacked reports whether the entries are encoded as a pack. Such a run has Pack instead of Pop.
func (r *Run) IsPacked() bool { return r.isPacked }

// Pack returns the entries of a packed run.
func (r *Run) Pack() pack.Pack {
	selected, isValid := r.parsePack()
	if !isValid {
		panic(fmt.Sprintf("run of shard %d after %d does not hold a pack of its %d entries", r.Shard(), r.after, r.count))
	}
	return selected
}

// CutPacks returns the packs of one stream at the start of runs, which begin with a packed one, and the other runs.
func CutPacks(runs []Run) (packs []pack.Pack, rest []Run) {
	continuesStream := func() bool { return rest[0].isPacked && rest[0].StreamID() == runs[0].StreamID() }
	for rest = runs; len(rest) > 0 && len(packs) < maxPacksPerApply && continuesStream(); rest = rest[1:] {
		packs = append(packs, rest[0].Pack())
	}
	return packs, rest
}

func (r *Run) parsePack() (selected pack.Pack, isValid bool) {
	selected, err := pack.Parse(r.data)
	coversRun := selected.After <= r.after && r.lastSequence() <= selected.Through
	isValid = err == nil && r.StreamID() == StreamID{selected.Shard, selected.Origin} && coversRun
	selected.After, selected.Through = r.after, r.lastSequence()
	return selected, isValid
}

// Entries iterates over the entries of a plain or packed run. A payload is valid until the next one.
func (r Run) Entries() iter.Seq2[stream.Entry, error] {
	if r.isPacked {
		selected := r.Pack()
		return selected.Entries()
	}
	return func(yield func(stream.Entry, error) bool) {
		for rest := r; rest.Len() > 0 && yield(rest.Pop(), nil); {
		}
	}
}

// PackingPlan is one round of work on a node's packs.
type PackingPlan struct {
	// Unpacked selects the entries that an unreachable full replica lacks and that no pack holds.
	Unpacked ReadPlan
	// NeededAfter holds, for each stream of which some full replica lacks entries, that replica's position.
	NeededAfter map[StreamID]uint64
}

// PlanPacking returns the next round, given the position up to which each stream is packed.
func (f *fetcher) PlanPacking(packedThrough map[StreamID]uint64) *PackingPlan {
	plan := &PackingPlan{ReadPlan{Size: maxFetchScale * f.options.FetchSize}, map[StreamID]uint64{}}
	for _, replica := range f.replicas.all {
		if !replica.isFull() {
			continue
		}
		for _, stream := range replica.streams {
			neededAfter, absentAfter := stream.findLowestRemotes()
			if id := (StreamID{replica.slot.shard(), stream.origin}); neededAfter < stream.committed {
				plan.NeededAfter[id] = neededAfter
				plan.Unpacked.add(stream, replica.slot, max(absentAfter, packedThrough[id]), stream.committed)
			}
		}
	}
	return plan
}

// findLowestRemotes returns the lowest position in the log of any other full replica, and of an unreachable one.
func (s *streamState) findLowestRemotes() (ofAll, ofUnreachable uint64) {
	ofAll, ofUnreachable = s.committed, s.committed
	for index, link := range s.replica.links {
		if !link.isRetained {
			continue
		}
		position := max(s.remotes[index].committed, s.floor)
		ofAll = min(ofAll, position)
		if link.peer.unreachableTicks >= packingDelayTicks {
			ofUnreachable = min(ofUnreachable, position)
		}
	}
	return ofAll, ofUnreachable
}

// CollectPacks returns packed runs from the start of the plan's ranges. The receiver updates an entity once for all
// packs of a stream that arrive together, so it returns about Size bytes, or up to twice that to finish a stream.
// readPack returns the pack that holds the entry that follows after, if there is one.
func (p *ReadPlan) CollectPacks(readPack func(id StreamID, after uint64) (pack.Pack, bool)) (runs []Run) {
	totalSize := 0
	for index := 0; index < len(p.ranges) && totalSize < p.Size; index++ {
		selected := &p.ranges[index]
		run := Run{slot: selected.collected.slot, origin: selected.collected.origin, after: selected.collected.after, isPacked: true}
		for ; run.slot.kind() == shardmap.KindFull && run.after < selected.through && totalSize < 2*p.Size; run.after += run.count {
			stored, found := readPack(run.StreamID(), run.after)
			if !found {
				break
			}
			run.count, run.data = min(stored.Through, selected.through)-run.after, stored.Data
			runs, totalSize = append(runs, run), totalSize+len(stored.Data)
		}
	}
	return runs
}

// unpack makes the run a plain one, so that its parts can be logged without the whole pack. A pack that does not decode stays as it is.
func (r *Run) unpack() {
	if !r.isPacked {
		return
	}
	var data []byte
	for entry, err := range r.Entries() {
		if err != nil {
			return
		}
		data = appendEntry(data, entry.Timestamp, entry.Payload)
	}
	r.data, r.isPacked = data, false
}
