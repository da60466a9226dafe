package shardmap

import "slices"

// AcceptedLoss records that an operator has given up the disk of an unreachable node. Nothing else
// lets the map forget a pair that has no synchronized member.
type AcceptedLoss struct {
	// Partners holds the nodes that formed a pair with the node and were unreachable too.
	// The writes that only such a pair held are given up as well.
	Partners []NodeID `json:"partners,omitempty"`
}

// IsLost reports whether an operator has given up the disk of node id.
func (m *Map) IsLost(id NodeID) bool {
	node, _ := m.FindNode(id)
	return node.Loss != nil
}

// IsLostInPair reports whether an operator has given up what node id holds for its pairs with partner.
func (m *Map) IsLostInPair(id, partner NodeID) bool {
	other, _ := m.FindNode(partner)
	return m.IsLost(id) || other.Loss != nil && slices.Contains(other.Loss.Partners, id)
}

// HasLostMember reports whether a member of replicas is on a node that satisfies IsLost.
func (m *Map) HasLostMember(replicas Replicas) bool {
	return slices.ContainsFunc(replicas.Members(), func(member Member) bool { return m.IsLost(member.Node) })
}

// RecreateLogReplicas makes every log replica hand off its entries and join again, empty, at the given epoch.
// After the loss of a full replica, a watermark may name entries that no replica has. Nobody could
// catch up with a log replica that kept it.
func (r Replicas) RecreateLogReplicas(epoch uint64) Replicas {
	return r.recordChange(r, epoch, slices.DeleteFunc(r.Members(), func(member Member) bool { return member.Kind != KindLog })...)
}
