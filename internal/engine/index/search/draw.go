package search

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/query"
)

const (
	// priorityGrowth is the factor by which each round raises the highest priority. A draw tests up to that many times too many entries.
	priorityGrowth = 2.5
	// drawNanoseconds is the cost of selecting an entry and of reading its slot.
	drawNanoseconds = 40
)

// Pick is an entity of a draw.
type Pick struct {
	ID       []byte
	Priority float64
}

// drawer executes a query.Draw without visiting the whole pool.
//
// The pool is a subset of a list of entries, the population. A round from the priority a to b selects each entry with the
// probability (b-a) / (1-a), by skipping a random number of entries, and gives it a priority that is uniform between the two.
// An entity keeps the priority of the first round that selects it, so priorities are independent and uniform in [0, 1).
// Once a round ends with Draw.Count matches, no other entity can have a lower priority.
// The cost is therefore proportional to the entries for each match, and does not grow with the pool.
type drawer struct {
	*searcher
	population
	random *rand.Rand
	picks  []Pick // By ascending priority.
	batch  []drawnEntry
	// The priorities of the current round.
	minPriority, maxPriority float64
}

// drawnEntry is a selected entry. It is outdated if the sequence of its slot is above lastSequence.
type drawnEntry struct {
	slot         entity.Slot
	lastSequence ranking.Sequence
	priority     float64
}

var drawerPool = sync.Pool{New: func() any {
	return &drawer{searcher: new(searcher), random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}}

// Draw appends the picks of plan, which is a result of query.Plan.IsolateDraw, to picks. order is any ranking of store,
// or nil. The caller is within an epoch of store, in which it obtained order, and which the ids are valid for.
func Draw(store *entity.Store, order *ranking.Ranking, plan *query.Plan, scope *query.Scope, picks []Pick) (_ []Pick, candidateCount int, _ error) {
	d := drawerPool.Get().(*drawer)
	defer drawerPool.Put(d)
	sourceless := *plan
	sourceless.Sources, sourceless.SumsBoosts, sourceless.Similarity = nil, false, query.Similarity{}
	d.store, d.layout, d.ranking, d.plan, d.scope = store, store.Layout(), preferWordRanking(order), &sourceless, scope
	if !d.hasPlanFields() {
		return picks, 0, query.ErrSchemaUnknown
	}
	if scope.Shards.IsEmpty() || !d.prepareSearch(scope.Limit) {
		return picks, 0, nil
	}
	d.picks, d.batch = d.picks[:0], d.batch[:0]
	d.listPopulation()
	d.runRounds()
	if d.timer.hasExpired {
		return picks, d.candidateCount, query.ErrDeadlineExceeded
	}
	return append(picks, d.picks...), d.candidateCount, nil
}

func (d *drawer) runRounds() {
	draw := &d.plan.Draw
	d.minPriority, d.maxPriority = 0, min(priorityGrowth*float64(draw.Count)/float64(d.entryCount+1), draw.MaxPriority)
	for len(d.picks) < draw.Count && d.minPriority < draw.MaxPriority && !d.timer.hasExpired {
		roundNanoseconds := (d.maxPriority - d.minPriority) * float64(d.entryCount) * (drawNanoseconds + candidateNanoseconds)
		if d.counters.isScanDue(int(roundNanoseconds)) {
			d.maxPriority = draw.MaxPriority
			d.visitCounterSlots(d.selectSlots)
		} else {
			d.selectEntries()
		}
		d.testBatch()
		d.minPriority, d.maxPriority = d.maxPriority, min(priorityGrowth*d.maxPriority, draw.MaxPriority)
	}
}

// selectEntries is one round over the population.
func (d *drawer) selectEntries() {
	width := d.maxPriority - d.minPriority
	meanSkip := -1 / math.Log1p(-min(width/(1-d.minPriority), 1))
	drawSkip := func() int { return int(min(d.random.ExpFloat64()*meanSkip, float64(d.entryCount))) }
	offset := drawSkip()
	for index := range d.runs {
		run := &d.runs[index]
		for ; offset < run.length && !d.timer.hasExpired; offset += 1 + drawSkip() {
			slot, lastSequence := run.findEntry(offset)
			d.addEntry(drawnEntry{slot, lastSequence, d.minPriority + width*d.random.Float64()})
		}
		offset -= run.length
	}
}

// selectSlots is a part of a last round, over the slots that the bitmaps of the counters select.
func (d *drawer) selectSlots(slots []entity.Slot) {
	d.timer.chargeTime(len(slots) * probeNanoseconds)
	for _, slot := range slots {
		d.addEntry(drawnEntry{slot, math.MaxUint64, d.minPriority + (1-d.minPriority)*d.random.Float64()})
	}
}

// getPriorityLimit returns the priority from which an entity is not in the result.
func (d *drawer) getPriorityLimit() float64 {
	if len(d.picks) == d.plan.Draw.Count {
		return d.picks[len(d.picks)-1].Priority
	}
	return d.plan.Draw.MaxPriority
}

func (d *drawer) addEntry(entry drawnEntry) {
	if entry.priority >= d.getPriorityLimit() {
		return
	}
	d.layout.PrefetchRow(entry.slot)
	if d.batch = append(d.batch, entry); len(d.batch) == maxBatchLength {
		d.testBatch()
	}
}

// testBatch empties the batch, and adds the entities that belong there to picks.
func (d *drawer) testBatch() {
	for _, entry := range d.batch {
		if entry.priority >= d.getPriorityLimit() {
			continue
		}
		row := d.readMatchingRow(entry.slot)
		if row == nil || d.isOutdated(entry) {
			continue
		}
		if row.pending, row.inexactWordCount = allChecks, 0; d.passesChecks(row) {
			d.addPick(Pick{d.store.Record(row.Record).ID(), entry.priority})
		}
	}
	d.candidateCount += len(d.batch)
	d.timer.chargeTime(len(d.batch) * (drawNanoseconds + candidateNanoseconds))
	d.batch = d.batch[:0]
}

// isOutdated reports whether the population has a later entry of the same entity, which would otherwise be twice as likely.
func (d *drawer) isOutdated(entry drawnEntry) bool {
	if entry.lastSequence == math.MaxUint64 {
		return false
	}
	sequence := d.ranking.LoadSequence(entry.slot)
	return sequence > entry.lastSequence && sequence < d.endSequence
}

func (d *drawer) addPick(pick Pick) {
	if slices.ContainsFunc(d.picks, func(earlier Pick) bool { return bytes.Equal(earlier.ID, pick.ID) }) {
		return
	}
	position, _ := slices.BinarySearchFunc(d.picks, pick, func(a, b Pick) int { return cmp.Compare(a.Priority, b.Priority) })
	d.picks = slices.Insert(d.picks, position, pick)
	d.picks = d.picks[:min(len(d.picks), d.plan.Draw.Count)]
}
