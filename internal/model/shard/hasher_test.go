package shard

import (
	"fmt"
	"testing"
)

func TestKeyKeepsShardAndDependsOnSecret(t *testing.T) {
	for _, shardCount := range []int{1, 7, 256, 1000, MaxCount} {
		first, second := Hasher{NewSecret(), shardCount}, Hasher{NewSecret(), shardCount}
		for number := range 1000 {
			id := fmt.Append(nil, "v", number)
			key := first.ComputeKey(id)
			if actual, expected := ForFingerprint(key, shardCount), ForEntity(id, shardCount); actual != expected {
				t.Fatalf("the key of %s is in shard %d of %d, expected %d", id, actual, shardCount, expected)
			}
			if key == second.ComputeKey(id) {
				t.Fatalf("the key of %s is %x with two secrets, expected different keys", id, key)
			}
		}
	}
}
