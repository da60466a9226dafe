package crdt

import "hash/maphash"

// SeededHash identifies an entity in the memory of one process. KeyHash cannot, because it has no
// secret and users can choose ids for which it collides.
type SeededHash [2]uint64

var processSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// ComputeSeededHash hashes the output of AppendKey.
func ComputeSeededHash(key []byte) SeededHash {
	return SeededHash{maphash.Bytes(processSeeds[0], key), maphash.Bytes(processSeeds[1], key)}
}
