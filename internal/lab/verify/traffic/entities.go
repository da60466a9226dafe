package traffic

import (
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/google/uuid"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

const (
	activeEntityCount = 64
	groupSize         = 24
)

var setElements = []string{"x", "y", "z"}

// entityPool generates ops. Entities are numbered from 0, and one is replaced when its counter has no digit left.
// It is safe for concurrent use.
type entityPool struct {
	collection string

	mutex       sync.Mutex // Guards the fields below.
	active      [activeEntityCount]activeEntity
	entityCount int
}

type activeEntity struct {
	number, opCount int
	isDeleted       bool
	token           string // The highest token of the entity's acknowledged writes.
}

func newEntityPool(collection string) *entityPool {
	pool := &entityPool{collection: collection, entityCount: activeEntityCount}
	for index := range pool.active {
		pool.active[index].number = index
	}
	return pool
}

func formatEntityID(number int) string { return "e" + strconv.Itoa(number) }

func formatGroup(entityNumber int) string { return "g" + strconv.Itoa(entityNumber/groupSize) }

// pickActive prefers low indexes, so that some entities get concurrent writes and others live through several faults.
// The caller holds mutex.
func (p *entityPool) pickActive(random *rand.Rand) *activeEntity {
	return &p.active[random.IntN(1+random.IntN(activeEntityCount))]
}

// pickNumber returns an active entity or, one time in three, any entity.
func (p *entityPool) pickNumber(random *rand.Rand) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if random.IntN(3) == 0 {
		return random.IntN(p.entityCount)
	}
	return p.pickActive(random).number
}

// allocateNumber returns an entity that has not been written. All lower numbers are allocated.
func (p *entityPool) allocateNumber() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.entityCount++
	return p.entityCount - 1
}

// generateBatch returns one to five new ops. Half of the batches are ordered after their entities' earlier writes.
func (p *entityPool) generateBatch(random *rand.Rand) (request api.WriteRequest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isOrdered, target := random.IntN(2) == 0, p.pickActive(random)
	for range 1 + random.IntN(5) {
		if random.IntN(4) > 0 {
			target = p.pickActive(random)
		}
		if target.opCount == history.DigitCount {
			*target = activeEntity{number: p.entityCount}
			p.entityCount++
		}
		if isOrdered {
			request.After = max(request.After, target.token)
		}
		request.Ops = append(request.Ops, p.generateOp(random, target))
		target.opCount++
	}
	return request
}

func (p *entityPool) generateOp(random *rand.Rand, target *activeEntity) api.Op {
	op := p.newAssignment(target.number, target.opCount)
	standalone := api.Op{Collection: op.Collection, ID: op.ID, OpID: op.OpID}
	elements := map[string][]string{history.FieldMembers: {PickElement(random, setElements)}}
	switch permille := random.IntN(1000); {
	case permille < 5:
		standalone.Purge = true
		return standalone
	case permille < 30, target.isDeleted && permille < 400:
		standalone.Delete, standalone.Restore = !target.isDeleted, target.isDeleted
		target.isDeleted = !target.isDeleted
		return standalone
	case permille < 200:
		op.Set = nil
	case permille < 250:
		op.Set[history.FieldRegister] = nil
	case permille < 550:
		op.Add = elements
		op.Add[history.FieldRecent] = []string{strconv.Itoa(target.opCount)}
	case permille < 750:
		op.Set, op.Remove = nil, elements
	}
	return op
}

// newAssignment returns an op that increments one digit of an entity's counter and assigns its register.
func (p *entityPool) newAssignment(number, digit int) api.Op {
	op := api.Op{
		Collection: p.collection, ID: formatEntityID(number), OpID: uuid.Must(uuid.NewV7()).String(),
		Increment: map[string]int64{history.FieldTotal: 1 << (digit * history.DigitBits)},
		Set:       map[string]any{history.FieldGroup: formatGroup(number), history.FieldSerial: number, history.FieldRegister: "v" + strconv.Itoa(digit)},
	}
	p.addRankingIncrements(&op, number, digit)
	op.Set[history.FieldLabel], op.Set[history.FieldTitle] = history.FormatLabel(int64(number)), history.FormatTitle(int64(number))
	if digit == 0 {
		op.Set[history.FieldPadding] = padding
	}
	return op
}

func (p *entityPool) recordToken(id, token string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range p.active {
		if target := &p.active[index]; formatEntityID(target.number) == id {
			target.token = max(target.token, token)
		}
	}
}
