package shardmap

import "slices"

// Kind distinguishes the two kinds of replica. The numbers are part of the log format.
type Kind uint8

// The kinds of replica.
const (
	KindFull Kind = iota // Holds the merged state and serves queries.
	KindLog              // Holds only log entries.
)

// Member is one replica of a shard. During a transition one node may hold a member of each kind.
type Member struct {
	Node NodeID `json:"node"`
	Kind Kind   `json:"kind,omitempty"`
}

// Pair is an acknowledging pair: two full replicas ordered by node id,
// or a full replica followed by its region's log replica.
type Pair [2]Member

// Contains reports whether member is in the pair.
func (p Pair) Contains(member Member) bool { return p[0] == member || p[1] == member }

// FindPartner returns the node of the other member, if node holds one of the two.
func (p Pair) FindPartner(node NodeID) (NodeID, bool) {
	if p[0].Node == node {
		return p[1].Node, true
	}
	return p[0].Node, p[1].Node == node
}

// Replicas lists the replicas of one shard. Full and Log are indexed like Map.Regions.
// After the first map, change a value only with Begin, Abort, Advance, RecreateLogReplicas and ReleaseFormerPairs.
type Replicas struct {
	Full []NodeID `json:"full"`
	// Log holds "" for a region that has no second machine.
	Log []NodeID `json:"log"`

	// Epoch is the map epoch of the last change to the members or pairs, or 0 if they never changed.
	Epoch uint64 `json:"epoch,omitempty"`
	// Next is the placement that replaces Full and Log once its new replicas have caught up.
	Next *Transition `json:"next,omitempty"`
	// Retired holds replaced pairs, which count for freshness proofs until they are sealed.
	Retired []RetiredPair `json:"retired,omitempty"`
	// Former holds the removed pairs for whose handoff reclamation waits.
	Former []FormerPair `json:"former,omitempty"`
	// Joins holds the members that were added after the first map.
	Joins []Join `json:"joins,omitempty"`
}

// Transition is a placement that is not active yet.
type Transition struct {
	Full  []NodeID `json:"full"`
	Log   []NodeID `json:"log"`
	Epoch uint64   `json:"epoch"` // The map epoch of the last change to this value.
	// IsAnnounced is set once the new replicas have caught up. From then on the pairs count for freshness
	// proofs. Before, a new replica could not synchronize with a dead partner, and the shard would be stale.
	IsAnnounced bool `json:"is_announced,omitempty"`
}

// RetiredPair is a pair that stopped acknowledging at Epoch.
type RetiredPair struct {
	Pair  Pair   `json:"pair"`
	Epoch uint64 `json:"epoch"`
}

// Join records the map epoch at which a member was added. A node hands off and then discards
// data that it holds from an earlier membership of the same shard.
type Join struct {
	Member Member `json:"member"`
	Epoch  uint64 `json:"epoch"`
}

func listPairs(full, log []NodeID) (pairs []Pair) {
	for region, node := range full {
		for _, other := range full[:region] {
			pairs = append(pairs, Pair{{Node: min(node, other)}, {Node: max(node, other)}})
		}
		if region < len(log) && log[region] != "" {
			pairs = append(pairs, Pair{{Node: node}, {Node: log[region], Kind: KindLog}})
		}
	}
	return pairs
}

func appendUnique[T comparable](list []T, values ...T) []T {
	for _, value := range values {
		if !slices.Contains(list, value) {
			list = append(list, value)
		}
	}
	return list
}

// ActivePairs returns the pairs that may acknowledge writes.
func (r Replicas) ActivePairs() []Pair { return listPairs(r.Full, r.Log) }

// AllPairs returns the active pairs, then those of an announced Next, then the retired ones, without repeats.
func (r Replicas) AllPairs() []Pair {
	pairs := r.ActivePairs()
	if r.Next != nil && r.Next.IsAnnounced {
		pairs = appendUnique(pairs, listPairs(r.Next.Full, r.Next.Log)...)
	}
	for _, retired := range r.Retired {
		pairs = appendUnique(pairs, retired.Pair)
	}
	return pairs
}

// Members returns every member of AllPairs and of Next. A node keeps a replica exactly while it is listed here.
func (r Replicas) Members() (members []Member) {
	pairs := r.AllPairs()
	if r.Next != nil {
		pairs = append(pairs, listPairs(r.Next.Full, r.Next.Log)...)
	}
	for _, pair := range pairs {
		members = appendUnique(members, pair[:]...)
	}
	return members
}

// ListJoiningMembers returns the members of Next that are not active yet.
func (r Replicas) ListJoiningMembers() (joining []Member) {
	if r.Next == nil {
		return nil
	}
	for _, node := range r.Next.Full {
		if !slices.Contains(r.Full, node) {
			joining = append(joining, Member{Node: node, Kind: KindFull})
		}
	}
	for _, node := range r.Next.Log {
		if node != "" && !slices.Contains(r.Log, node) {
			joining = append(joining, Member{Node: node, Kind: KindLog})
		}
	}
	return joining
}

// HasNode reports whether node holds one of Members.
func (r Replicas) HasNode(node NodeID) bool {
	isActive := slices.Contains(r.Full, node) || slices.Contains(r.Log, node)
	isJoining := r.Next != nil && (slices.Contains(r.Next.Full, node) || slices.Contains(r.Next.Log, node))
	return isActive ||
		isJoining ||
		slices.ContainsFunc(r.Retired, func(retired RetiredPair) bool {
			return retired.Pair[0].Node == node || retired.Pair[1].Node == node
		})
}

// JoinEpoch returns the map epoch at which member was added, or 0 for a member of the first map.
func (r Replicas) JoinEpoch(member Member) uint64 {
	for _, join := range r.Joins {
		if join.Member == member {
			return join.Epoch
		}
	}
	return 0
}
