package voter

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

var (
	seedCount = flag.Uint64("seeds", 100, "number of simulation seeds")
	firstSeed = flag.Uint64("first-seed", 1, "first simulation seed")
)

const (
	faultTicks    = 600
	recoveryTicks = 300
)

// simulatedNode is one process and its disk.
type simulatedNode struct {
	id      shardmap.NodeID
	voter   *Voter   // nil while the process is down.
	records [][]byte // Every record saved; the last is on disk.
	// hasLostData is set from a rollback or a wipe until the voter is unfenced.
	hasLostData bool
	committed   []byte
	seeds       []shardmap.NodeID
	side        int // Nodes on different sides of a partition lose each other's messages.
}

type delivery struct {
	from, to *simulatedNode
	body     []byte
	dueTick  int
}

// groupShape gives a simulation's number of nodes, of first voters, and of voters once the leader has added some.
type groupShape struct{ nodeCount, founderCount, voterCount int }

var groupShapes = []groupShape{{5, 3, 3}, {6, 5, 5}, {7, 3, 6}}

// simulation runs one group of voters and some spare nodes. Each value is its leader's last
// committed value plus a unique suffix, so two committed values fork unless one is a prefix of the other.
type simulation struct {
	shape    groupShape
	founders []shardmap.NodeID
	random   *rand.Rand
	nodes    []*simulatedNode
	network  []delivery
	tick     int
	isFaulty bool

	longest       []byte // The longest committed value.
	targetVoters  []shardmap.NodeID
	targetByValue map[string][]shardmap.NodeID
	leaderByTerm  map[uint64]shardmap.NodeID
	// requiredLengths holds len(longest) at each ConfirmLeadership, by its id.
	requiredLengths []int
	trace           *xxhash.Digest
	counts          map[string]int
}

// runSimulation runs seed with the first of groupShapes. Each larger one, being slower, runs with one seed in eight.
func runSimulation(seed uint64, counts map[string]int) (traceHash uint64, err error) {
	for index, shape := range groupShapes {
		if index > 0 && seed%8 != uint64(index) {
			continue
		}
		shapeHash, err := runGroup(seed, shape, counts)
		if err != nil {
			return 0, err
		}
		traceHash ^= shapeHash
	}
	return traceHash, nil
}

func runGroup(seed uint64, shape groupShape, counts map[string]int) (traceHash uint64, err error) {
	ids := []shardmap.NodeID{"a", "b", "c", "d", "e", "f", "g"}[:shape.nodeCount]
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), isFaulty: true, shape: shape, founders: ids[:shape.founderCount], targetVoters: ids[:shape.founderCount],
		targetByValue: map[string][]shardmap.NodeID{}, leaderByTerm: map[uint64]shardmap.NodeID{}, trace: xxhash.New(), counts: counts,
	}
	defer func() {
		if violation := recover(); violation != nil {
			err = fmt.Errorf("seed %d, tick %d: %v (%+v)", seed, s.tick, violation, shape)
		}
	}()
	for _, id := range ids {
		s.nodes = append(s.nodes, &simulatedNode{id: id, records: [][]byte{nil}, seeds: s.targetVoters})
	}
	s.repairAll()
	for meanFaultGap := 2 + s.random.IntN(25); s.tick < faultTicks; s.advanceTick() {
		if s.random.IntN(meanFaultGap) == 0 {
			s.injectFault()
		}
	}
	s.isFaulty = false
	s.repairAll()
	for length := len(s.longest); !s.haveVotersCommitted(length + 1); s.advanceTick() {
		if s.tick > faultTicks+recoveryTicks {
			panic("no progress after the faults ended: " + s.describeNodes())
		}
	}
	return s.trace.Sum64(), nil
}

func (s *simulation) describeNodes() (description string) {
	for _, node := range s.nodes {
		description += fmt.Sprintf("\n%s: %+v", node.id, node.voter.Status())
	}
	return description
}

func (s *simulation) haveVotersCommitted(length int) bool {
	return !slices.ContainsFunc(s.targetVoters, func(id shardmap.NodeID) bool { return len(s.getNode(id).committed) < length })
}

func (s *simulation) getNode(id shardmap.NodeID) *simulatedNode { return s.nodes[id[0]-'a'] }

func (s *simulation) repairAll() {
	for _, node := range s.nodes {
		node.side = 0
		if node.voter == nil {
			s.restartNode(node)
		}
	}
}

func (s *simulation) restartNode(node *simulatedNode) {
	node.committed = nil
	node.voter = must(New(Options{Self: node.id, Record: node.records[len(node.records)-1], ListSeeds: func() []shardmap.NodeID { return node.seeds }, Founders: s.founders, Random: s.random}))
}

func (s *simulation) injectFault() {
	node := s.nodes[s.random.IntN(len(s.nodes))]
	switch s.random.IntN(12) {
	case 0:
		node.voter = nil
	case 1:
		s.restartNode(node)
	case 2:
		s.counts["power losses"]++
		for _, each := range s.nodes {
			s.restartNode(each)
		}
	case 3, 4, 5:
		for _, each := range s.nodes {
			each.side = s.random.IntN(2)
		}
	case 6, 7, 8:
		s.rollBackDisk(node)
	default:
		s.repairAll()
	}
}

// rollBackDisk restarts node on an earlier or empty disk, within the limit of one such node at a time.
func (s *simulation) rollBackDisk(node *simulatedNode) {
	if slices.ContainsFunc(s.nodes, func(other *simulatedNode) bool { return other != node && other.hasLostData }) {
		return
	}
	s.counts["rollbacks"]++
	keptCount := max(1, len(node.records)-1-s.random.IntN(20))
	if s.random.IntN(4) == 0 {
		keptCount, node.seeds = 1, s.founders
	}
	node.records, node.hasLostData, node.side = node.records[:keptCount], true, s.random.IntN(2)
	s.restartNode(node)
}

func (s *simulation) advanceTick() {
	s.tick++
	for _, node := range s.nodes {
		if node.voter != nil {
			s.stepNode(node)
		}
	}
	for isDelivered := true; isDelivered; {
		pending := s.network
		s.network, isDelivered = nil, false
		s.random.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
		for _, message := range pending {
			if message.dueTick > s.tick {
				s.network = append(s.network, message)
			} else if message.to.voter != nil && message.to.side == message.from.side {
				mustSucceed(message.to.voter.Receive(message.from.id, message.body))
				s.flushNode(message.to)
				isDelivered = true
			}
		}
	}
}

func (s *simulation) stepNode(node *simulatedNode) {
	if s.random.IntN(10) == 0 {
		node.seeds = s.targetVoters
	}
	if node.voter.Status().CanPropose && s.random.IntN(4) == 0 {
		data := codec.AppendUint64(slices.Clone(node.committed), s.random.Uint64())
		voters := slices.Clone(node.voter.Status().Voters)
		if joining := s.nodes[s.random.IntN(len(s.nodes))].id; s.isFaulty && s.random.IntN(8) == 0 && !slices.Contains(voters, joining) {
			s.counts["voter changes"]++
			voters[s.random.IntN(len(voters))] = joining
			slices.Sort(voters)
		}
		for index := 0; len(voters) < s.shape.voterCount && s.shape.voterCount > s.shape.founderCount; index++ {
			voters = computeUnion(voters, []shardmap.NodeID{s.nodes[index].id})
		}
		s.targetByValue[string(data)] = voters
		node.voter.Propose(data, voters)
	}
	if s.random.IntN(4) == 0 && node.voter.ConfirmLeadership(uint64(len(s.requiredLengths))) {
		s.requiredLengths = append(s.requiredLengths, len(s.longest))
	}
	if !s.isFaulty || s.random.IntN(10) > 0 {
		node.voter.Tick()
	}
	s.flushNode(node)
}

// flushNode performs a voter's actions, and may crash it just before or just after the disk write.
func (s *simulation) flushNode(node *simulatedNode) {
	output := node.voter.Flush()
	if output.Record != nil {
		isCrash := s.isFaulty && s.random.IntN(200) == 0
		if !isCrash || s.random.IntN(2) == 0 {
			node.records = append(node.records, output.Record)
		}
		if isCrash {
			node.voter = nil
			return
		}
	}
	s.checkOutput(node, output)
	for _, message := range output.Messages {
		_, _ = s.trace.Write(message.Body)
		for _, delay := range s.drawDelays() {
			s.network = append(s.network, delivery{node, s.getNode(message.To), message.Body, s.tick + delay})
		}
	}
}

// drawDelays returns the delay in ticks of each copy of a message that the network delivers.
func (s *simulation) drawDelays() []int {
	switch draw := s.random.IntN(40); {
	case s.isFaulty && draw == 0:
		return nil
	case s.isFaulty && draw == 1:
		return []int{s.random.IntN(60)}
	case s.isFaulty && draw == 2:
		return []int{0, s.random.IntN(60)}
	default:
		return []int{s.random.IntN(2)}
	}
}

func (s *simulation) checkOutput(node *simulatedNode, output Output) {
	for _, data := range output.Committed {
		if !bytes.HasPrefix(data, s.longest) && !bytes.HasPrefix(s.longest, data) {
			panic(fmt.Sprintf("fork: the value that %s committed is not on the committed history", node.id))
		}
		node.committed = data
		if len(data) > len(s.longest) {
			s.counts["commits"]++
			s.longest, s.targetVoters = data, s.targetByValue[string(data)]
		}
	}
	for _, id := range output.Confirmed {
		s.counts["confirmations"]++
		if len(node.committed) < s.requiredLengths[id] {
			panic(fmt.Sprintf("lost value: %s confirmed its leadership without a value committed before", node.id))
		}
	}
	status := node.voter.Status()
	node.hasLostData = node.hasLostData && status.IsFenced
	if status.Leader == node.id {
		if other, found := s.leaderByTerm[status.Term]; found && other != node.id {
			panic(fmt.Sprintf("two leaders: %s and %s in term %d", other, node.id, status.Term))
		}
		s.leaderByTerm[status.Term] = node.id
	}
}

func TestSimulation(t *testing.T) {
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if _, err := runSimulation(seed, counts); err != nil {
			t.Error(err)
		}
	}
	t.Logf("%d seeds: %v", *seedCount, counts)
}

func TestSeedsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{263, 730, 1070, 2721, 35806, 39622, 48761, 49390, 49889, 53281, 58132, 60900} {
		if _, err := runSimulation(seed, map[string]int{}); err != nil {
			t.Error(err)
		}
	}
}

func TestSimulationReplaysExactlyAndCoversEachFault(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(10) {
		first, _ := runSimulation(seed, counts)
		if second, _ := runSimulation(seed, counts); first != second {
			t.Errorf("seed %d: trace hash = %x, expected %x as in its first run", seed, second, first)
		}
	}
	for _, event := range []string{"commits", "confirmations", "power losses", "rollbacks", "voter changes"} {
		if counts[event] == 0 {
			t.Errorf("count of %s = 0, expected some", event)
		}
	}
}
