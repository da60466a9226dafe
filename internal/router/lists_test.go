package router

import (
	"reflect"
	"testing"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/routing"
)

func TestOnlyListsOfIDsArePartitioned(t *testing.T) {
	newList := func(shards ...uint64) query.KeyList {
		var keys []uint64
		for index := range uint64(1000) {
			for _, id := range shards {
				keys = append(keys, 4*index+id)
			}
		}
		return query.NewKeyList(keys...)
	}
	whole := newList(0, 1, 2, 3)
	plan := &query.Plan{ExcludedLists: []int{0, 1}, Sources: []query.Source{{Condition: query.Condition{FromViewer: true, ViewerList: 1}}}}
	calls := []routing.Call{{Shards: shard.SetOf(1, 2)}, {Shards: shard.SetOf(3)}}
	var partitioner listPartitioner
	partitioner.partitionLists([]query.KeyList{whole, whole}, &query.Plan{}, []routing.Call{{Shards: shard.SetOf(0)}}, 4)
	partitioner.partitionLists([]query.KeyList{whole, whole}, plan, calls, 4)
	for index, expected := range [][]query.KeyList{{newList(1, 2), whole}, {newList(3), whole}} {
		if lists := partitioner.getLists(index); !reflect.DeepEqual(lists, expected) {
			t.Errorf("call %d: lists have %d and %d keys, expected %d and %d", index, lists[0].Len(), lists[1].Len(), expected[0].Len(), whole.Len())
		}
	}
}
