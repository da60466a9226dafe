package workload

import (
	"math"
	"math/bits"
)

// Random is a SplitMix64 generator. It is a value type that is seeded in two multiplications,
// because every item and viewer is regenerated from its own generator on each use.
type Random struct{ state uint64 }

// purpose separates the random sequences that derive from one seed.
type purpose uint64

const (
	purposeItem purpose = iota + 1
	purposeTopics
	purposeCaption
	purposeViewer
	purposeViewerLists
	purposeTrending
	purposeFollowDirection
	purposeTraffic
	purposeHashtags
	purposeItemAudience
	purposeViewerAudience
	purposeRareTopics
	purposeTrendMember
	purposeSeenImport
	purposeThemeWord
	purposeInterestWeights
	purposeItemEmbedding
	purposeViewerTaste
)

func (w *Workload) deriveRandom(purpose purpose, index uint64) Random {
	return Random{mixBits(w.mixedSeed ^ uint64(purpose)<<56 ^ index)}
}

// NewRandom returns the generator of the traffic sequence with the given number.
func (w *Workload) NewRandom(sequence uint64) Random {
	return w.deriveRandom(purposeTraffic, sequence)
}

func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// Uint64 returns 64 uniform bits.
func (r *Random) Uint64() uint64 {
	r.state += 0x9e3779b97f4a7c15
	return mixBits(r.state)
}

// Float64 returns a uniform value in (0, 1].
func (r *Random) Float64() float64 { return float64(int64(r.Uint64()>>11)+1) / (1 << 53) }

// Uint32N returns a uniform value in [0, count).
func (r *Random) Uint32N(count uint32) uint32 {
	high, _ := bits.Mul64(r.Uint64(), uint64(count))
	return uint32(high)
}

// drawListLength returns a log-normal value (sigma 1) with the given median, at most maximum.
func (r *Random) drawListLength(median, maximum int) int {
	normal := math.Sqrt(-2*math.Log(r.Float64())) * math.Cos(2*math.Pi*r.Float64())
	return min(maximum, int(math.Round(float64(median)*math.Exp(normal))))
}

const eulerGamma = 0.5772156649015329

// zipf draws ranks in [0, count) with probability proportional to 1/(rank+1). It inverts the
// approximation H(k) = ln(k+0.5) + gamma of the harmonic numbers, which is within 2.5% for every
// rank. math/rand's Zipf requires an exponent above 1.
type zipf struct {
	count    uint32
	harmonic float64
}

func newZipf(count uint32) zipf {
	return zipf{count, math.Log(float64(count)+0.5) + eulerGamma}
}

func (z zipf) drawRank(random *Random) uint32 {
	return min(z.count-1, uint32(math.Exp(random.Float64()*z.harmonic-eulerGamma)-0.5))
}
