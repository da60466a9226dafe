package router

import (
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/routing"
)

// minPartitionedBytes is the size of all copies of a list below which sending it whole is cheaper.
const minPartitionedBytes = 32 << 10

// listPartitioner divides the viewer's exclusion lists among the calls of one round, in one pass,
// so that their cost does not grow with the fan-out. It reuses its memory.
type listPartitioner struct {
	// partByShard holds 1 + the index of the call that asks for a shard, or 0 if none does.
	partByShard [shard.MaxCount]uint16
	// parts is indexed by list, then like the values of partByShard. It is empty for a list that is sent whole.
	parts [][]query.KeyList
	lists []query.KeyList
}

// partitionLists requires calls whose shards are disjoint.
func (p *listPartitioner) partitionLists(lists []query.KeyList, plan *query.Plan, calls []routing.Call, shardCount int) {
	p.lists, p.parts = append(p.lists[:0], lists...), resizeAndEmpty(p.parts, len(lists))
	isLarge := func(list query.KeyList) bool { return len(list)*len(calls) >= minPartitionedBytes }
	if !slices.ContainsFunc(lists, isLarge) {
		return
	}
	clear(p.partByShard[:shardCount])
	for index := range calls {
		for id := range calls[index].Shards.All() {
			if p.partByShard[id] != 0 {
				panic(fmt.Sprintf("calls %d and %d of one round both ask for shard %d", p.partByShard[id]-1, index, id))
			}
			p.partByShard[id] = uint16(1 + index)
		}
	}
	for index, list := range lists {
		if !isLarge(list) || isInCondition(plan, index) {
			continue
		}
		parts := resizeAndEmpty(p.parts[index], 1+len(calls))
		for callIndex := range calls { // Growing by appends would copy megabytes without preemption.
			parts[1+callIndex] = codec.Grow(parts[1+callIndex], len(list)*9/8*calls[callIndex].Shards.Len()/shardCount)
		}
		for ; len(list) >= 8; list = list[8:] {
			part := &parts[p.partByShard[shard.ForFingerprint(list.At(0), shardCount)]]
			*part = codec.AppendUint64(*part, list.At(0))
		}
		p.parts[index] = parts
	}
}

// getLists returns the lists for the call at callIndex of the round. They are valid until the next getLists.
func (p *listPartitioner) getLists(callIndex int) []query.KeyList {
	for index := range p.lists {
		if parts := p.parts[index]; len(parts) > 0 {
			p.lists[index] = parts[1+callIndex]
		}
	}
	return p.lists
}

// isInCondition reports whether a source, filter or similarity compares a field with the viewer's list at index.
func isInCondition(plan *query.Plan, index int) bool {
	if plan.Similarity.FromViewer && plan.Similarity.ViewerList == index {
		return true
	}
	usesList := func(condition *query.Condition) bool { return condition.FromViewer && condition.ViewerList == index }
	return query.ContainsCondition(plan.Filters, usesList) || slices.ContainsFunc(plan.Sources, func(source query.Source) bool { return usesList(&source.Condition) })
}

// resizeAndEmpty returns count empty slices that reuse the memory of those in buffers.
func resizeAndEmpty[S ~[]E, E any](buffers []S, count int) []S {
	buffers = slices.Grow(buffers[:0], count)[:count]
	for index := range buffers {
		buffers[index] = buffers[index][:0]
	}
	return buffers
}
