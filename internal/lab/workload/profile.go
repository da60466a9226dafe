package workload

import (
	"fmt"
	"math"
	"time"

	"github.com/feeddb/feeddb/api"
)

// Profile is a rank profile other than the standard workload's "hot".
type Profile struct {
	Name string
	// Weights is indexed like Counters. The checker's score bounds require that no view or like
	// lowers a score, and that no hide raises one.
	Weights Counters
	// HalfLifeHours is 0 for a profile without a time field.
	HalfLifeHours int64
	// A positive ViewPrior divides the weighted sum by ViewPrior plus the views, which then have no weight.
	ViewPrior int64
}

var (
	// FlatProfile gives every item base score 0.
	FlatProfile = &Profile{Name: "flat", Weights: Counters{OpHideCount: -1}}
	// NewestProfile orders items by creation time.
	NewestProfile = &Profile{Name: "newest", HalfLifeHours: 24}
	// ExperimentProfiles are the profiles that DrawProfile returns besides "hot", most used first.
	ExperimentProfiles = []*Profile{
		{"hot_12h", Counters{1, 10, -30}, 12, 0},
		{"liked", Counters{0, 1, -2}, 24, 0},
		{"rising", Counters{1, 5, -10}, 3, 0},
		{"weekly", Counters{1, 20, -50}, 168, 0},
		{"viewed", Counters{1, 0, 0}, 48, 0},
		{"few_hides", Counters{1, 10, -150}, 24, 0},
		{"all_time", Counters{1, 10, 0}, 0, 0},
	}
	profileDistribution = newZipf(uint32(1 + len(ExperimentProfiles)))
)

// DrawProfile draws one of eight profiles by Zipf's law. The most frequent is nil, which selects "hot".
func DrawProfile(random *Random) *Profile {
	if rank := profileDistribution.drawRank(random); rank > 0 {
		return ExperimentProfiles[rank-1]
	}
	return nil
}

// ComputeBaseScore returns an item's score under the profile, without a boost.
func (p *Profile) ComputeBaseScore(counters Counters, createdAtMs int64) float64 {
	var engagement int64
	for counter, weight := range p.Weights {
		engagement += weight * counters[counter]
	}
	score := math.Log2(1 + float64(max(0, engagement)))
	if p.ViewPrior > 0 {
		score -= math.Log2(float64(p.ViewPrior + counters[OpView]))
	}
	if p.HalfLifeHours != 0 {
		score += float64(createdAtMs) / float64(p.HalfLifeHours*time.Hour.Milliseconds())
	}
	return score
}

func (p *Profile) buildDefinition() api.RankProfile {
	definition := api.RankProfile{Weights: map[string]float64{}}
	for counter, weight := range p.Weights {
		if weight != 0 {
			definition.Weights[CounterNames[counter]] = float64(weight)
		}
	}
	if p.HalfLifeHours != 0 {
		definition.TimeField, definition.HalfLife = "created_at", fmt.Sprintf("%dh", p.HalfLifeHours)
	}
	if p.ViewPrior > 0 {
		definition.DivideBy = &api.Divisor{Weights: map[string]float64{CounterNames[OpView]: 1}, Prior: float64(p.ViewPrior)}
	}
	return definition
}
