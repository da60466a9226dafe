package livehead

// takePostings is takePostingsPortably with conditional moves. It also prefetches the list that it advances.
//
//go:noescape
func takePostings(tree []mergeKey, cursors []listCursor, matches []match, idKeys []uint64, lowestKey mergeKey) (count int)
