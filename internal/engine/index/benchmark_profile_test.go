package index

import (
	"flag"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
)

var mixedProfile = flag.String("profile", "standard", "rank profile of BenchmarkMixed: standard, trending, rate or recent-rate")

func newMixedSchema() api.Schema {
	definition := workload.ItemSchema()
	rate := api.RankProfile{Weights: map[string]float64{"likes": 1}, DivideBy: &api.Divisor{Weights: map[string]float64{"views": 1}, Prior: 100}}
	switch *mixedProfile {
	case "trending":
		definition.Fields["views"] = api.Field{Type: "counter", HalfLife: "1h"}
		definition.RankProfiles["hot"] = api.RankProfile{Weights: map[string]float64{"views": 1}}
	case "recent-rate":
		rate.TimeField, rate.HalfLife = "created_at", "24h"
		fallthrough
	case "rate":
		definition.RankProfiles["hot"] = rate
	}
	return definition
}

// scaleAmount converts amount if field is a decayed counter.
func (n *benchmarkNode) scaleAmount(field schema.FieldID, amount, unixMillis int64) int64 {
	if !n.fields[field].IsDecayed() {
		return amount
	}
	return int64(decay.NewFactor(unixMillis, n.fields[field].HalfLife).ToAmount(float64(amount)))
}
