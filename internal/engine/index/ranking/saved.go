package ranking

import (
	"errors"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/blockfile"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/model/schema"
	"golang.org/x/sync/errgroup"
)

// A ranking is saved while writes continue, in three steps:
//
//  1. ClaimSegments keeps compactions away from the segments, so that their bounds and sum limits stay as they are.
//  2. The caller saves the rows, and waits for the writers.
//  3. Claim.Save writes the entries that are still current.
//
// An entry that is current in step 3 has been so since step 1, so its terms and its bound hold for the row of step 2.
// An entity without a saved entry is indexed when the ranking is loaded.

const (
	// outdatedSlot replaces the slot of a saved entry that is not current.
	outdatedSlot = math.MaxUint32
	// ClaimSegments waits for builds until they have at most one in maxUnclaimedDivisor of the weight.
	maxUnclaimedDivisor = 32
	claimPollInterval   = 20 * time.Millisecond
)

// SavedSegment is the part of a manifest that describes a Segment.
type SavedSegment struct {
	segment.Saved
	RankOffset   uint32          `json:"rank_offset"`
	Weight       int             `json:"weight"`
	Slots        blockfile.Block `json:"slots"`
	SumLimits    blockfile.Block `json:"sum_limits"`
	Bounds       blockfile.Block `json:"bounds"`
	UntiedBounds blockfile.Block `json:"untied_bounds"`
	IDKeys       blockfile.Block `json:"id_keys"`
	Columns      []savedColumn   `json:"columns"`
	LacksWords   bool            `json:"lacks_words,omitzero"`
	// Words is present only with FuzzyFields.
	FuzzyFields schema.FieldList `json:"fuzzy_fields,omitempty"`
	Words       blockfile.Block  `json:"words,omitzero"`
}

type savedColumn struct {
	Width  int             `json:"width"`
	Hashes blockfile.Block `json:"hashes"`
}

// Claim is the set of segments that a save has reserved.
type Claim struct {
	ranking  *Ranking
	segments []*Segment
}

// ClaimSegments returns nil if the ranking is closed. Otherwise Close waits for the claim's Release.
func (r *Ranking) ClaimSegments(writer *blockfile.Writer) *Claim {
	if !r.addBuild() {
		return nil
	}
	claim := &Claim{ranking: r}
	for !claim.addIdleSegments() && writer.Pace() {
		time.Sleep(claimPollInterval)
	}
	return claim
}

func (c *Claim) addIdleSegments() (isComplete bool) {
	r := c.ranking
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totalWeight, unclaimedWeight := 0, 0
	for _, next := range r.View().Segments {
		totalWeight += next.weight
		if !next.isBusy {
			next.isBusy, c.segments = true, append(c.segments, next)
		} else if !slices.Contains(c.segments, next) {
			unclaimedWeight += next.weight
		}
	}
	return unclaimedWeight <= totalWeight/maxUnclaimedDivisor || r.isClosed.Load()
}

// Release ends the claim.
func (c *Claim) Release() {
	c.releaseSegments(len(c.segments))
	c.ranking.builds.Done()
}

func (c *Claim) releaseSegments(count int) {
	c.ranking.mutex.Lock()
	defer c.ranking.mutex.Unlock()
	for _, released := range c.segments[:count] {
		released.isBusy = false
	}
	c.segments = c.segments[count:]
}

// Save writes and releases the segments. The best go first, because searches gain most from their compactions.
func (c *Claim) Save(writer *blockfile.Writer) (saved []SavedSegment) {
	slices.SortStableFunc(c.segments, func(a, b *Segment) int { return int(a.RankOffset) - int(b.RankOffset) })
	words := c.ranking.newWordSaver()
	for len(c.segments) > 0 && writer.Pace() {
		saved = append(saved, c.ranking.saveSegment(writer, c.segments[0], words))
		c.releaseSegments(1)
	}
	return saved
}

func (r *Ranking) saveSegment(writer *blockfile.Writer, source *Segment, words *wordSaver) SavedSegment {
	saved, current := SavedSegment{RankOffset: source.RankOffset, Weight: source.weight, LacksWords: source.LacksWords}, make(segment.RankSet, source.WordCount())
	limits := offheap.NewBuffer[sumLimit](source.Len())
	defer limits.Free()
	layout, slots := r.store.Layout(), make([]uint32, 0, 16*batchLength)
	for rank, taggedSlot := range source.slots.Items {
		if ahead := rank + batchLength/2; ahead < source.Len() {
			layout.PrefetchRow(source.Slot(uint32(ahead)))
			r.PrefetchPlacement(source.Slot(uint32(ahead)))
		}
		slot := taggedSlot &^ risingFlag
		isOccupied := layout.LoadReference(slot) != 0 // Before the placement, which a new entity gets before its row.
		if found := r.loadPlacement(slot); isOccupied && found.sequence() <= source.LastSequence() {
			current.Add(rank)
			limits.Items[rank] = found.sumLimit()
		} else {
			taggedSlot = outdatedSlot
		}
		if slots = append(slots, taggedSlot); len(slots) == cap(slots) {
			blockfile.AppendArray(writer, slots)
			slots = slots[:0]
		}
	}
	saved.Slots = blockfile.WriteArray(writer, slots)
	saved.SumLimits = blockfile.WriteArray(writer, limits.Items)
	saved.Bounds, saved.UntiedBounds = blockfile.WriteArray(writer, source.bounds), blockfile.WriteArray(writer, source.untiedBounds)
	saved.IDKeys = saveColumn(writer, source.IDKeys.Items, 1, current)
	for _, column := range source.Terms {
		saved.Columns = append(saved.Columns, savedColumn{column.Width, saveColumn(writer, column.Hashes.Items, column.Width, current)})
	}
	saved.Saved = source.Segment.Save(writer, current)
	if len(source.FuzzyFields) > 0 {
		saved.FuzzyFields, saved.Words = source.FuzzyFields, words.saveWords(writer, source, current)
	}
	return saved
}

// saveColumn writes width items for each rank, and zeros for those that are not current.
func saveColumn[T any](writer *blockfile.Writer, items []T, width int, current segment.RankSet) blockfile.Block {
	const stepRanks = 4096
	var buffer []T
	for first := 0; first*width < len(items); first += stepRanks {
		buffer = append(buffer[:0], items[first*width:min((first+stepRanks)*width, len(items))]...)
		for offset := range len(buffer) / width {
			if !current.Contains(uint32(first + offset)) {
				clear(buffer[offset*width:][:width])
			}
		}
		blockfile.AppendArray(writer, buffer)
	}
	return writer.FinishBlock()
}

// Load is Build for a store that entity.LoadStore has returned with emptySlot, and that has had no write.
// After an error the caller closes the ranking.
func (r *Ranking) Load(reader *blockfile.Reader, saved []SavedSegment, emptySlot entity.Slot) error {
	view, ranked := *r.View(), make([]atomic.Uint64, r.store.SlotCount()/64)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	slices.SortStableFunc(saved, func(a, b SavedSegment) int { return b.Length - a.Length }) // The small ones fill the processors' last gaps.
	for index := range saved {
		loaded := &Segment{RankOffset: saved[index].RankOffset, weight: max(saved[index].Weight, 1), FuzzyFields: saved[index].FuzzyFields}
		loaded.LacksWords = saved[index].LacksWords
		if !loaded.LacksWords && !loaded.isFirst() {
			r.RequireWords()
		}
		view.Segments = append(view.Segments, loaded)
		group.Go(func() error {
			var limits offheap.Buffer[sumLimit]
			defer limits.Free()
			if err := loaded.load(reader, &saved[index], &limits); err != nil {
				return err
			}
			return r.placeEntries(loaded, limits.Items, ranked, emptySlot)
		})
	}
	group.Go(func() (err error) {
		view.Vocabulary, err = r.loadVocabulary(reader, saved)
		return err
	})
	err := group.Wait()
	view.SegmentsVersion++
	r.view.Store(&view)
	if err == nil {
		r.buildUnranked(ranked)
	}
	return err
}

func (s *Segment) load(reader *blockfile.Reader, saved *SavedSegment, limits *offheap.Buffer[sumLimit]) error {
	var boundsErr, untiedErr error
	s.bounds, boundsErr = blockfile.ReadSlice[float64](reader, saved.Bounds)
	s.untiedBounds, untiedErr = blockfile.ReadSlice[float64](reader, saved.UntiedBounds)
	err := errors.Join(
		boundsErr, untiedErr, blockfile.ReadArray(reader, saved.Slots, &s.slots), blockfile.ReadArray(reader, saved.SumLimits, limits),
		blockfile.ReadArray(reader, saved.IDKeys, &s.IDKeys), s.Segment.Load(reader, &saved.Saved),
	)
	s.Terms = make([]TermColumn, len(saved.Columns))
	for id, column := range saved.Columns {
		s.Terms[id].Width = column.Width
		err = errors.Join(err, blockfile.ReadArray(reader, column.Hashes, &s.Terms[id].Hashes))
	}
	if err != nil {
		return err
	}
	stepCount := findStep(uint32(s.Len()-1)) + 1
	actual, expected := [...]int{len(s.slots.Items), len(limits.Items), len(s.bounds), len(s.untiedBounds)}, [...]int{s.Len(), s.Len(), stepCount, stepCount}
	if actual != expected {
		return blockfile.NewMalformedError("a segment's slots, sum limits, bounds and untied bounds have lengths %d, expected %d", actual, expected)
	}
	return nil
}

// placeEntries makes the saved entries of a segment current, and adds their slots to ranked. They get generation 0, like
// those of an initial build. So the outdated ones cannot be told by their generation, and get emptySlot instead.
func (r *Ranking) placeEntries(loaded *Segment, limits []sumLimit, ranked []atomic.Uint64, emptySlot entity.Slot) error {
	slots := loaded.slots.Items
	for rank, taggedSlot := range slots {
		if taggedSlot == outdatedSlot {
			slots[rank] = emptySlot
		} else if taggedSlot&^risingFlag >= emptySlot {
			return blockfile.NewMalformedError("rank %d has slot %d, expected one below %d", rank, taggedSlot&^risingFlag, emptySlot)
		}
	}
	for first := 0; first < len(slots); first += batchLength {
		batch := slots[first:min(first+batchLength, len(slots))]
		for _, taggedSlot := range batch {
			prefetch.Line(r.placements.Word(taggedSlot &^ risingFlag))
			prefetch.Line(&ranked[taggedSlot&^risingFlag/64])
		}
		for offset, taggedSlot := range batch {
			slot := taggedSlot &^ risingFlag
			*r.placements.Word(slot) = uint64(newPlacement(0, limits[first+offset]%sumLimitCount))
			ranked[slot/64].Or(1 << (slot % 64))
		}
	}
	return nil
}

// buildUnranked indexes the entities whose slots are not in ranked.
func (r *Ranking) buildUnranked(ranked []atomic.Uint64) {
	var slots []entity.Slot
	for index := range ranked {
		for offset := range listBits([]uint64{r.store.LoadOccupancy(entity.Slot(64*index)) &^ ranked[index].Load()}) {
			slots = append(slots, entity.Slot(64*index+offset))
		}
	}
	r.BuildSlots(slots)
}
