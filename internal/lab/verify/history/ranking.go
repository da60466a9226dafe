package history

import "time"

// Counters that every op which increments FieldTotal also increments, by 0 or more.
const (
	FieldHeat  = "heat" // Decays with HeatHalfLife.
	FieldLikes = "likes"
	FieldViews = "views"
)

// The rank profiles of those counters.
const (
	ProfileTrending = "trending" // By FieldHeat.
	ProfileRate     = "rate"     // By FieldLikes, divided by RatePrior plus FieldViews.
)

// The parameters of those counters and profiles.
const (
	HeatHalfLife = 5 * time.Second
	RatePrior    = 10
)
