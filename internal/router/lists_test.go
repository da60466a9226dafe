package router

import (
	"reflect"
	"testing"

	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/routing"
	"github.com/feeddb/feeddb/internal/shard"
)

func TestOnlyListsOfIDsArePartitioned(t *testing.T) {
	whole := query.NewKeyList(0, 1, 2, 3, 4, 5, 6, 7)
	plan := &query.Plan{ExcludedLists: []int{0, 1}, Sources: []query.Source{{Condition: query.Condition{FromViewer: true, ViewerList: 1}}}}
	calls := []routing.Call{{Shards: shard.SetOf(1, 2)}, {Shards: shard.SetOf(3)}}
	var partitioner listPartitioner
	partitioner.partitionLists([]query.KeyList{whole, whole}, &query.Plan{}, []routing.Call{{Shards: shard.SetOf(0)}}, 4)
	partitioner.partitionLists([]query.KeyList{whole, whole}, plan, calls, 4)
	for index, expected := range [][]query.KeyList{{query.NewKeyList(1, 2, 5, 6), whole}, {query.NewKeyList(3, 7), whole}} {
		if lists := partitioner.getLists(index); !reflect.DeepEqual(lists, expected) {
			t.Errorf("call %d: lists = %v, expected %v", index, lists, expected)
		}
	}
}
