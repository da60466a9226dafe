// Package shard maps entity ids to shards and represents sets of shards.
package shard

import "github.com/cespare/xxhash/v2"

// MaxCount is the highest shard count of a cluster.
const MaxCount = 1024

// ID numbers a shard from 0.
type ID uint16

// Fingerprint returns the xxHash64 of an entity id or set element. It selects shards and orders
// stored sets. It must not decide equality, because users can choose strings whose fingerprints collide.
func Fingerprint(value []byte) uint64 { return xxhash.Sum64(value) }

// ForFingerprint returns the shard of the entity whose id has the given fingerprint or Hasher key.
func ForFingerprint(fingerprint uint64, shardCount int) ID {
	if shardCount&(shardCount-1) == 0 {
		return ID(fingerprint & uint64(shardCount-1))
	}
	return ID(fingerprint % uint64(shardCount))
}

// ForEntity returns the shard of an entity id.
func ForEntity(id []byte, shardCount int) ID { return ForFingerprint(Fingerprint(id), shardCount) }
