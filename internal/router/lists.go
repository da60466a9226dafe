package router

import (
	"encoding/binary"
	"slices"

	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/shard"
)

// listFilter restricts the viewer's exclusion lists to the shards of one call, and reuses its memory.
type listFilter struct {
	lists []query.KeyList
	keys  []byte
}

// restrictLists returns lists without the ids that no hit in shards can have. The result is valid until the next call.
func (f *listFilter) restrictLists(lists []query.KeyList, plan *query.Plan, shards *shard.Set, shardCount int) []query.KeyList {
	f.lists, f.keys = append(f.lists[:0], lists...), f.keys[:0]
	for _, index := range plan.ExcludedLists {
		if index < len(lists) && !isInCondition(plan, index) {
			start := len(f.keys)
			f.keys = appendKeysInShards(f.keys, lists[index], shards, shardCount)
			f.lists[index] = f.keys[start:]
		}
	}
	return f.lists
}

// isInCondition reports whether a source or filter compares a field with the viewer's list at index.
func isInCondition(plan *query.Plan, index int) bool {
	usesList := func(condition query.Condition) bool { return condition.FromViewer && condition.ViewerList == index }
	return slices.ContainsFunc(plan.Filters, usesList) || slices.ContainsFunc(plan.Sources, func(source query.Source) bool { return usesList(source.Condition) })
}

// appendKeysInShards has no branch that depends on a key, because half of those would be mispredicted.
func appendKeysInShards(buffer []byte, list query.KeyList, shards *shard.Set, shardCount int) []byte {
	length := len(buffer)
	buffer = slices.Grow(buffer, len(list))[:length+len(list)]
	for ; len(list) >= 8; list = list[8:] {
		key := binary.LittleEndian.Uint64(list)
		binary.LittleEndian.PutUint64(buffer[length:length+8], key)
		id := shard.ForFingerprint(key, shardCount)
		length += 8 * int(shards[id/64]>>(id%64)&1)
	}
	return buffer[:length]
}
