// Package shard maps entity ids to shards and represents sets of shards.
package shard

import "github.com/cespare/xxhash/v2"

// MaxCount is the highest shard count of a cluster.
const MaxCount = 1024

// ID numbers a shard from 0.
type ID uint16

// Fingerprint returns the xxHash64 of an entity id, keyword or set element.
func Fingerprint(value []byte) uint64 { return xxhash.Sum64(value) }

// FingerprintString is Fingerprint for a string.
func FingerprintString(value string) uint64 { return xxhash.Sum64String(value) }

// ForFingerprint returns the shard of the entity whose id has the given fingerprint.
func ForFingerprint(fingerprint uint64, shardCount int) ID {
	if shardCount&(shardCount-1) == 0 {
		return ID(fingerprint & uint64(shardCount-1))
	}
	return ID(fingerprint % uint64(shardCount))
}

// ForEntity returns the shard of an entity id.
func ForEntity(id []byte, shardCount int) ID { return ForFingerprint(Fingerprint(id), shardCount) }
