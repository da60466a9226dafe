package shardmap

// GetMachineKey returns a value that the nodes of one machine share. A node without a known machine counts as its own.
func (m *Map) GetMachineKey(id NodeID) string {
	if node, _ := m.FindNode(id); node.Machine != "" {
		return node.Region + "/" + node.Machine
	}
	return string(id)
}
