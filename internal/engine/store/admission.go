package store

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/model/weights"
)

// maxSmallOpBytes is the size of the largest op that is admitted without a look at its entity while resources last.
// Such ops can add at most 1 MiB to an entity's registers.
const maxSmallOpBytes = 4 << 10

// A logged op cannot be refused, because every replica must apply it. So assessor tells a write's origin beforehand
// what its ops would do: how they grow the stored data, and whether a late one would overwrite a newer write (lateops.go).
type assessor struct {
	*storeState
	collectionSet *collectionSet
	tableStore    *tableStore

	reservations reservations
	lateOps      lateOps
}

// Growth classifies what an op adds to the stored data.
type Growth uint8

// The classes, in ascending order.
const (
	// GrowthNone deletes, or changes an existing entity without lengthening a value.
	GrowthNone Growth = iota
	// GrowthSignal records increments or a few set elements for an entity that has no state.
	GrowthSignal
	// GrowthData creates or restores an entity, lengthens a value, or changes set elements in bulk.
	GrowthData
)

// Impact is what applying one op would do.
type Impact struct {
	Shard  shard.ID
	Growth Growth
	// IndexBytes estimates from above the memory that the indexes take later on. It is 0 for a small op.
	IndexBytes int
	// BuildBytes is the further memory that indexing the op's values takes for a few seconds.
	BuildBytes int
	// ExceedsLimit refers to api.MaxEntityBytes and api.MaxEntitySetBytes.
	ExceedsLimit bool
	// ExceedsStoredSize is set if the op changes sets whose hidden versions must be reclaimed first, or that must be measured.
	ExceedsStoredSize bool
	IsRemoval         bool // The op is a delete or a purge.
}

// Assessment holds the impacts of the ops of one write. The zero value is ready for use.
type Assessment struct {
	// Impacts has one element for each op, or none if no op was examined.
	Impacts []Impact

	op       operation.Op
	reserved []crdt.SeededHash // One element for each reference to a reservation.
	sampled  []entityReference // Their sets are measured after the write.
	// lastEntity is that of the previous op, and lastSetSize what was read for it.
	lastEntity  crdt.SeededHash
	lastSetSize setSize
}

// reservations holds the register sizes that entities will have once their admitted ops are applied,
// so that the limit covers the ops of one batch and of concurrent ones together.
type reservations struct {
	mutex    sync.Mutex
	byEntity map[crdt.SeededHash]*reservation
}

type reservation struct {
	sizes          []int32 // By FieldID.
	referenceCount int
}

// AssessOps fills assessment for the encoded ops of a write. Unless isExhaustive is set, it examines them only if
// one might exceed a limit. ReleaseAssessment must follow once the ops are applied or refused.
func (a *assessor) AssessOps(assessment *Assessment, payloads [][]byte, isExhaustive bool) {
	assessment.Impacts = assessment.Impacts[:0]
	if a.beginCall() != nil {
		return
	}
	defer a.endCall()
	untilSample := rand.IntN(setSampleBytes)
	for _, payload := range payloads {
		isExhaustive = isExhaustive || len(payload) > maxSmallOpBytes
		untilSample -= len(payload)
		if untilSample < 0 {
			untilSample = setSampleBytes
			assessment.sampleOp(a, payload)
		}
	}
	if isExhaustive || a.setSizes.hasLargeSets() {
		for _, payload := range payloads {
			assessment.Impacts = append(assessment.Impacts, assessment.assessOp(a, payload))
		}
	}
}

// decodeOp sets op, and returns a nil shard for an invalid one.
func (a *Assessment) decodeOp(assessor *assessor, payload []byte) (*shardState, entityReference) {
	if a.op.DecodeAbridged(payload) != nil {
		return nil, entityReference{}
	}
	state, target, err := assessor.collectionSet.resolveEntity(a.op.Collection, a.op.ID)
	if err != nil {
		return nil, entityReference{}
	}
	target.id = target.key[len(target.key)-len(target.id):] // It outlasts payload.
	return state, target
}

func (a *Assessment) sampleOp(assessor *assessor, payload []byte) {
	if state, target := a.decodeOp(assessor, payload); state != nil && (a.op.HasChange(operation.KindAdd) || a.op.HasChange(operation.KindRemove)) {
		a.sampled = append(a.sampled, target)
	}
}

func (a *Assessment) assessOp(assessor *assessor, payload []byte) (impact Impact) {
	state, target := a.decodeOp(assessor, payload)
	if state == nil {
		return impact
	}
	impact.Shard, impact.IsRemoval = state.id, a.op.Lifecycle == operation.LifecycleDelete || a.op.Lifecycle == operation.LifecyclePurge
	if impact.IsRemoval {
		return impact
	}
	var sizes [schema.MaxFields]int32
	isVisible, exists, isPurged := state.measureRegisters(&target, &sizes)
	if isPurged {
		return impact
	}
	isLarge, addedBytes, indexBytes, buildBytes := len(payload) > maxSmallOpBytes, 0, 0, 0
	for _, change := range a.op.Changes {
		if value := schema.Value(change.Bytes); change.Kind == operation.KindSet {
			addedBytes += int(measureValue(value) - sizes[change.Field])
			if isLarge && isIndexedBySize(value) {
				valueIndexBytes, valueBuildBytes := index.EstimateIndexBytes(target.Collection, value)
				indexBytes, buildBytes = indexBytes+valueIndexBytes, buildBytes+valueBuildBytes
			}
		}
	}
	sets, adds, removes := a.op.HasChange(operation.KindSet) || a.op.HasChange(operation.KindSetCounter), a.op.HasChange(operation.KindAdd), a.op.HasChange(operation.KindRemove)
	becomesVisible := !isVisible && (sets || a.op.Lifecycle == operation.LifecycleRestore)
	addsElements := isLarge && adds
	switch {
	case addedBytes > 0 || addsElements || becomesVisible:
		impact.Growth, impact.IndexBytes, impact.BuildBytes = GrowthData, indexBytes, buildBytes
	case !exists:
		impact.Growth = GrowthSignal
	}
	entity := crdt.ComputeSeededHash(target.key)
	// A remove is stored until it is reclaimed, so removes have a limit too.
	size := a.readSetSize(assessor.setSizes, entity)
	if size.storedBytes < maxStoredSetBytes && len(payload) <= maxSmallOpBytes && onlySetsWeights(&a.op) {
		if adds && size.countedBytes > 0 {
			a.sampled = append(a.sampled, target)
		}
		adds = false // It frees the map, so it is the way back below the limit.
	}
	exceedsAddLimit := adds && size.countedBytes >= api.MaxEntitySetBytes
	exceedsLimit := exceedsAddLimit || removes && size.countedBytes >= api.MaxEntitySetBytes*3/2
	changesSets := adds || removes
	isTooLarge := exceedsLimit || changesSets && size.storedBytes >= maxStoredSetBytes
	if isTooLarge && (adds || !size.filters.removesPresentElements(&a.op)) {
		impact.ExceedsLimit = exceedsLimit && (adds || size.filters != nil)
		impact.ExceedsStoredSize, a.sampled = !impact.ExceedsLimit, append(a.sampled, target)
	} else if sets {
		impact.ExceedsLimit = !a.reserveRegisters(&assessor.reservations, entity, sizes[:len(target.Fields)], isLarge || addedBytes < -maxSmallOpBytes)
	}
	return impact
}

// readSetSize gives consecutive ops of an entity one size, so that a measurement which ends meanwhile refuses all or none of them.
// An import sends the parts of a row that way.
func (a *Assessment) readSetSize(sizes *setSizes, entity crdt.SeededHash) setSize {
	if entity != a.lastEntity {
		a.lastEntity, a.lastSetSize = entity, sizes.getSizes(entity)
	}
	return a.lastSetSize
}

// onlySetsWeights reports whether every add of op is a set of a weights field.
func onlySetsWeights(op *operation.Op) bool {
	return !slices.ContainsFunc(op.Changes, func(change operation.Change) bool {
		isSet := change.WritesWeights() && weights.Write(change.Bytes).Kind() == weights.KindSet
		return change.Kind == operation.KindAdd && !isSet
	})
}

// isIndexedBySize reports whether the postings of value grow with its size.
func isIndexedBySize(value schema.Value) bool {
	return !value.IsAbsent() && value.Type() != schema.TypeJSON && value.Type() != schema.TypeVector
}

// measureValue returns the size of a value's body, or 0 if that is fixed.
func measureValue(value schema.Value) int32 {
	if value.IsAbsent() || !slices.Contains([]schema.Type{schema.TypeKeyword, schema.TypeKeywords, schema.TypeText, schema.TypeJSON, schema.TypeVector}, value.Type()) {
		return 0
	}
	return int32(len(value.Bytes()))
}

// measureRegisters stores the measureValue of each register in sizes. It leaves out those of a small hidden entity.
func (s *shardState) measureRegisters(target *entityReference, sizes *[schema.MaxFields]int32) (isVisible, exists, isPurged bool) {
	s.mutex.lockToRead(target.key)
	defer s.mutex.Unlock()
	if current, entity := s.findOutline(target.key), &s.scratch.outlined; current != nil && entity.Decode(current.encoded) == nil {
		for _, field := range entity.Fields {
			sizes[field.ID] = measureValue(field.Value)
			if isStub(field.Value) {
				sizes[field.ID] += int32(stub(field.Value).getValueSize() - stubSize)
			}
		}
		return entity.IsVisible(), true, false
	}
	if !target.index.ReadValues(target.id, &s.scratch.values) {
		lifecycle, exists := s.unindexed[s.store.entityHasher.hashKey(target.key)]
		return false, exists, lifecycle == operation.LifecyclePurge
	}
	for id, value := range s.scratch.values.ByField {
		sizes[id] = measureValue(value)
	}
	return true, true, false
}

// reserveRegisters adds op to the entity's reservation, unless that would then exceed api.MaxEntityBytes.
// If there is none and shouldCreate is set, it starts one from appliedSizes.
func (a *Assessment) reserveRegisters(all *reservations, entity crdt.SeededHash, appliedSizes []int32, shouldCreate bool) (isWithinLimit bool) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	reserved := all.byEntity[entity]
	if reserved == nil {
		if !shouldCreate {
			return true
		}
		reserved = &reservation{sizes: slices.Clone(appliedSizes)}
	}
	var sizes [schema.MaxFields]int32
	fieldCount := copy(sizes[:], reserved.sizes)
	var addedBytes, totalBytes int32
	for _, change := range a.op.Changes {
		if change.Kind == operation.KindSet {
			size := measureValue(change.Bytes)
			addedBytes += size - sizes[change.Field]
			sizes[change.Field], fieldCount = size, max(fieldCount, int(change.Field)+1)
		}
	}
	for _, size := range sizes[:fieldCount] {
		totalBytes += size
	}
	if addedBytes > 0 && totalBytes > api.MaxEntityBytes {
		return false
	}
	reserved.sizes = append(reserved.sizes[:0], sizes[:fieldCount]...)
	reserved.referenceCount++
	all.byEntity[entity], a.reserved = reserved, append(a.reserved, entity)
	return true
}

// ReleaseAssessment ends the write that AssessOps began. It never blocks, and does nothing the second time.
func (a *assessor) ReleaseAssessment(assessment *Assessment) {
	for _, target := range assessment.sampled {
		a.setSizes.requestMeasurement(target)
	}
	for _, entity := range assessment.reserved {
		a.reservations.releaseReference(entity)
	}
	*assessment = Assessment{Impacts: assessment.Impacts[:0], reserved: assessment.reserved[:0]}
}

func (r *reservations) releaseReference(entity crdt.SeededHash) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.byEntity[entity].referenceCount--
	if r.byEntity[entity].referenceCount == 0 {
		delete(r.byEntity, entity)
	}
}

// MeasureSpace returns the resident memory that new entities will reuse, the size of the store's files, and the part of that
// which the saved indexes take.
func (a *assessor) MeasureSpace() (reusableBytes, diskBytes, savedIndexBytes int64) {
	if a.beginCall() != nil {
		return 0, 0, 0
	}
	defer a.endCall()
	for _, collectionIndex := range a.collectionSet.listIndexes() {
		reusable, scratch := collectionIndex.MeasureSpace()
		reusableBytes, diskBytes = reusableBytes+int64(reusable), diskBytes+int64(scratch)
	}
	savedIndexBytes = a.savedIndexes.measureDiskBytes()
	return reusableBytes, diskBytes + savedIndexBytes + int64(a.tableStore.database.Metrics().DiskSpaceUsage()), savedIndexBytes
}

// EstimateSchemaGrowth returns about the memory that the indexes would add for the next version of a collection.
func (a *assessor) EstimateSchemaGrowth(next *schema.Collection) int64 {
	if a.beginCall() != nil {
		return 0
	}
	defer a.endCall()
	current, err := a.collectionSet.findCollection(next.ID)
	if err != nil {
		return int64(index.EstimateEmptyBytes(next))
	}
	return int64(current.index.EstimateGrowth(next))
}
