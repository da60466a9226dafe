package shard

import "golang.org/x/sys/cpu"

const (
	groupLength = 8
	// overreadBytes is how far hashGroups may read beyond a value.
	overreadBytes = 8
)

// hashGroups writes the SipHash-2-4 and the xxHash64 of groupCount*groupLength values. groupCount must be positive.
//
//go:noescape
func hashGroups(secret *Secret, data *byte, spans *Span, groupCount int, hashes, fingerprints *uint64)

// computeVectorKeys is ComputeKeys with AVX-512 for the first count spans. journal/real-viewers.md has its gain.
func (h *Hasher) computeVectorKeys(keys []uint64, data []byte, spans []Span) (count int) {
	if !cpu.X86.HasAVX512F || !cpu.X86.HasAVX512DQ {
		return 0
	}
	for count < len(spans) && int(spans[count].Start)+int(spans[count].Length)+overreadBytes <= len(data) {
		count++
	}
	count -= count % groupLength
	var fingerprints [16 * groupLength]uint64
	for start := 0; start < count; start += len(fingerprints) {
		hashes := keys[start:min(start+len(fingerprints), count)]
		hashGroups(&h.Secret, &data[0], &spans[start], len(hashes)/groupLength, &hashes[0], &fingerprints[0])
		for index, hash := range hashes {
			hashes[index] = h.combineHashes(hash, fingerprints[index])
		}
	}
	return count
}
