//go:build !amd64

package livehead

func takePostings(tree []mergeKey, cursors []listCursor, matches []match, idKeys []uint64, lowestKey mergeKey) (count int) {
	return takePostingsPortably(tree, cursors, matches, idKeys, lowestKey)
}
