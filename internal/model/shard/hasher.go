package shard

import (
	"crypto/rand"
	"encoding/binary"
	"math"

	"github.com/dchest/siphash"
)

// Secret is the SipHash key of a Hasher.
type Secret [2]uint64

// NewSecret returns a random Secret.
func NewSecret() Secret {
	var data [16]byte
	rand.Read(data[:])
	return Secret{binary.LittleEndian.Uint64(data[:]), binary.LittleEndian.Uint64(data[8:])}
}

// Hasher computes the 64-bit keys by which queries compare ids, keywords and set elements.
// Strings with equal fingerprints are easy to construct; strings with equal keys require Secret.
type Hasher struct {
	Secret     Secret
	ShardCount int
}

// ComputeKey returns the SipHash-2-4 of value, with its remainder modulo ShardCount replaced by the
// shard of value. ForFingerprint therefore gives the same shard for an id's key as for its fingerprint.
func (h *Hasher) ComputeKey(value []byte) uint64 {
	return h.combineHashes(siphash.Hash(h.Secret[0], h.Secret[1], value), Fingerprint(value))
}

func (h *Hasher) combineHashes(hash, fingerprint uint64) uint64 {
	hash = min(hash, math.MaxUint64-MaxCount)
	return hash - uint64(ForFingerprint(hash, h.ShardCount)) + uint64(ForFingerprint(fingerprint, h.ShardCount))
}
