package toptier

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const maxCollectionCount = 2

// template is a request that recurs with variations, so that rules arise from it.
type template struct {
	request
	shown []query.Cursor // The hits of its last answer.
}

func (s *simulation) startWorkload() {
	for range pickOne(s.generator, 2, 5, 10) {
		s.templates = append(s.templates, s.drawTemplate())
	}
	s.repeatAction(30*time.Millisecond*s.timeScale, s.startRandomQuery)
	s.repeatAction(90*time.Millisecond*s.timeScale, s.startComposedQuery)
	s.repeatAction(pickOne[time.Duration](s.generator, 20, 60, 300)*time.Millisecond*s.timeScale, s.writeRandomEntity)
	s.repeatAction(3*time.Second*s.timeScale, s.replaceTemplate)
	s.repeatAction(8*time.Second*s.timeScale, s.writeBurst)
	s.repeatAction(10*time.Second*s.timeScale, s.changeSchema)
	if s.isBatched {
		s.repeatAction(6*time.Second*s.timeScale, s.startQueryBurst)
	}
}

// startQueryBurst offers queries at a rate that rises to 5,000 a second, and writes beside them. A router may refuse a sudden flood.
func (s *simulation) startQueryBurst() {
	const queryCount, duration = 400, 160 * time.Millisecond
	for range queryCount {
		s.scheduleAfter(max(s.drawDuration(duration), s.drawDuration(duration)), pickOne(s.generator, s.startRandomQuery, s.startRandomQuery, s.startComposedQuery))
	}
	for range queryCount / 20 {
		s.scheduleAfter(s.drawDuration(duration), s.writeRandomEntity)
	}
}

func (s *simulation) startRandomQuery() { s.startQuery(pickOne(s.generator, s.templates...)) }

func (s *simulation) drawTemplate() *template {
	return &template{request: s.drawRequest(pickOne(s.generator, s.catalog.Collections...))}
}

func (s *simulation) replaceTemplate() { s.templates[s.IntN(len(s.templates))] = s.drawTemplate() }

func (s *simulation) startQuery(recurring *template) {
	s.startRequest(s.varyRequest(recurring.request, recurring.shown), recurring)
}

func (s *simulation) startComposedQuery() {
	recurring := pickOne(s.generator, s.templates...)
	s.startRequest(s.composeRequest(s.varyRequest(recurring.request, recurring.shown)), recurring)
}

func (s *simulation) startRequest(varied request, recurring *template) {
	q := &runningQuery{
		router: pickOne(s.generator, s.routers...), request: varied, template: recurring,
		startedAt: s.now, failedNodes: map[*node]bool{},
	}
	if s.drawOneIn(8) {
		q.faultyNode, q.fault = pickOne(s.generator, s.nodes...), pickOne(s.generator, callIsSlow, callFails, callIsLost)
	}
	for id := range s.shards {
		q.releasedCounts[id] = s.shards[id].releasedCounts[varied.plan.Collection]
	}
	q.runAfter(0, q.begin)
}

// writeRandomEntity often writes a hit of a recent answer, and repeats that query as soon as the reply is released.
func (s *simulation) writeRandomEntity() {
	recurring := pickOne(s.generator, s.templates...)
	key, afterRelease := entityKey{recurring.plan.Collection, s.drawID()}, func() {}
	if len(recurring.shown) > 0 && s.drawOneIn(4) {
		key.id, afterRelease = string(pickOne(s.generator, recurring.shown...).ID), func() { s.startQuery(recurring) }
	}
	s.writeEntity(key, s.drawNextState(s.catalog.Collection(key.collection).Fields, s.shards[key.getShard()].getState(key)), afterRelease)
}

// writeEntity writes through the shard's node in the home region, or else through another region.
func (s *simulation) writeEntity(key entityKey, state entityState, afterRelease func()) {
	s.appendWrite(key, state)
	id := key.getShard()
	home := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.assigned.Contains(id) })]
	if !home.canReplicate() || !home.process.serving.Contains(id) || s.drawOneIn(3) {
		return
	}
	home.applyLog(id)
	p, log, appliedAt, writeCount, isReleased := home.process, &s.shards[id], s.now, len(s.shards[id].writes), false
	var collections schema.CollectionSet
	collections.Add(key.collection)
	p.publisher.HoldReply(collections, appliedAt, func() {
		if home.process == p {
			isReleased, log.releasedCounts[key.collection] = true, max(log.releasedCounts[key.collection], writeCount)
			s.countIf(s.now.After(appliedAt), "held reply")
			afterRelease()
		}
	}, s.now)
	s.scheduleAfter(maxReplyHoldTime, func() {
		if !isReleased && home.process == p {
			s.reportViolation("write availability", "node %s has held the reply to a write of %s for %v", home.id, key.id, maxReplyHoldTime)
		}
	})
}

// writeBurst writes entities that pass the bounds: many small ones, more large ones than fit an update, or an oversized one.
func (s *simulation) writeBurst() {
	type burst struct {
		kind                      string
		entityCount, payloadBytes int
	}
	selected := pickOne(s.generator, burst{"burst", s.idCount / 4, 0}, burst{"large burst", 40, largeValueBytes}, burst{"oversized entity", 2, oversizedValueBytes})
	s.counts[selected.kind]++
	collection, target := pickOne(s.generator, s.catalog.Collections...), pickOne(s.generator, s.nodes...)
	for remainingCount := selected.entityCount; remainingCount > 0; {
		key := entityKey{collection.ID, s.drawID()}
		if selected.payloadBytes > 0 && !target.assigned.Contains(key.getShard()) {
			continue
		}
		remainingCount--
		s.writeEntity(key, s.drawTopState(collection.Fields, selected.payloadBytes), func() {})
		if selected.payloadBytes > 0 {
			s.scheduleAfter(s.drawDuration(3*time.Second*s.timeScale), func() { s.writeEntity(key, s.drawState(collection.Fields), func() {}) })
		}
	}
}

// changeSchema creates or alters a collection. Nodes and copies learn of that at different times.
func (s *simulation) changeSchema() {
	s.counts["schema change"]++
	catalog := s.evolveCatalog(s.catalog, schema.CollectionID(s.IntN(maxCollectionCount)))
	s.catalog = catalog
	s.replaceTemplate()
	for _, r := range s.routers {
		r.runAfter(s.drawDuration(pickOne(s.generator, 10*time.Millisecond, time.Second)), func() { r.copy.SetCatalog(catalog) })
	}
}
