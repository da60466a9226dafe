package conformance

import (
	"fmt"
	"math"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
)

const trendSchema = `{"fields": {"heat": {"type": "counter", "half_life": "1h"}, "flash": {"type": "counter", "half_life": "1ms"},
		"likes": {"type": "counter"}, "views": {"type": "counter"}, "live": {"type": "boolean"}},
	"default_rank_profile": "trending", "rank_profiles": {"trending": {"weights": {"heat": 2}}, "flash": {"weights": {"flash": 1}},
		"rate": {"weights": {"likes": 1}, "divide_by": {"weights": {"views": 1}, "prior": 8}}}}`

func formatTimedIncrement(id, field string, amount int64, at time.Time) string {
	opID := fmt.Sprintf("%08x-%04x%s", at.UnixMilli()>>16, at.UnixMilli()&0xffff, client.NewOpID()[13:])
	return fmt.Sprintf(`"id": %q, "op_id": %q, "increment": {%q: %d}`, id, opID, field, amount)
}

func (t tester) getHit(id, profile string) api.Hit {
	t.Helper()
	answer := t.sendQuery(fmt.Sprintf(`"ids": [%q], "rank_profile": %q`, id, profile)).expectJSON(200, `{"hits": [{}]}`)
	return append(decodeJSON[api.QueryResponse](t.T, answer.body).Hits, api.Hit{})[0]
}

// expectHeat checks that the score of an entity is that of a counter which has value at a time, and returns that score.
func (t tester) expectHeat(id string, value float64, at time.Time) (score float64) {
	t.Helper()
	score = t.getHit(id, "trending").Score
	if expected := math.Log2(2*value) + float64(at.UnixMilli())/3.6e6; math.Abs(score-expected) > 1e-6 {
		t.Errorf("score of %s = %v, expected %v", id, score, expected)
	}
	return score
}

func checkDecayedCounters(t tester) {
	t = t.createCollection("trends", trendSchema)
	t.sendRequest("GET", "/v1/collections/trends", "").expectJSON(200, trendSchema)
	now := time.Now().Truncate(time.Millisecond)
	recentViews := formatTimedIncrement("recent", "heat", 50_000, now.Add(-time.Hour))
	t.applyOps(`"id": "recent", "set": {"live": true}`, recentViews, `"id": "idle", "set": {"live": true}`,
		formatTimedIncrement("old", "heat", 1<<20, now.Add(-10*time.Hour)), `"id": "old", "set": {"live": true}`)
	t.applyOps(recentViews)
	t.expectHits("", "recent old idle")
	t.expectHits(`"filters": [{"field": "heat", "gt": 0, "lte": 2000.5}]`, "old")
	t.expectHeat("recent", 25_000, now)
	t.expectHeat("old", 1024, now)
	for _, fields := range []api.Fields{t.getHit("old", "rate").Fields, decodeJSON[api.EntityResponse](t.T, t.readEntity("old").body).Fields} {
		if value := fields.Float64("heat"); value > 1024*1.01 || value < 1024*0.99*math.Exp2(-time.Since(now).Hours()) {
			t.Errorf("heat = %v, expected 1024 as of %v", value, now)
		}
	}
	t.sendRequest("POST", "/v1/increments", `{"collection": "trends", "ids": ["old"]}`).expectJSON(200, `{"counters": [{"field": "heat", "decayed": {"initial": 0}}]}`)

	timedValue := fmt.Sprintf(`{"heat": {"value": 0.5, "at": %q}}`, now.Format(time.RFC3339Nano))
	t.applyOps(`"id": "old", "initial": `+timedValue,
		formatTimedIncrement("recent", "heat", 7, now), `"id": "recent", "set": `+timedValue, formatTimedIncrement("recent", "heat", 3, now))
	t.expectHeat("old", 1024.5, now)
	t.expectHeat("recent", 3.5, now)
	t.applyOps(`"id": "old", "set": {"heat": 0}`, formatTimedIncrement("idle", "heat", -1, now))
	t.sendQuery(`"ids": ["old", "idle"]`).expectJSON(200, `{"hits": [{"id": "idle", "score": 0}, {"id": "old", "score": 0, "fields": {"heat": 0}}]}`)

	t.sendOps(formatTimedIncrement("recent", "flash", 1, now.Add(9*time.Minute))).expectError(503, api.CodeOpIDEarly)
	// These are 83 million half-lives apart, and neither present value fits a float64.
	for id, at := range map[string]time.Time{"old": now.Add(-23 * time.Hour), "recent": time.Now().Add(1500 * time.Millisecond)} {
		t.applyOps(formatTimedIncrement(id, "flash", math.MaxInt64, at), formatTimedIncrement(id, "flash", math.MaxInt64, at))
		if score := t.getHit(id, "flash").Score; score != float64(at.UnixMilli()+64) {
			t.Errorf("score of %s = %v, expected %d", id, score, at.UnixMilli()+64)
		}
	}
}

func checkRates(t tester) {
	t = t.createCollection("rates", trendSchema)
	t.applyOps(`"id": "a", "set": {"likes": 15, "views": 24}`, `"id": "b", "set": {"likes": 255, "views": 1016}`, `"id": "c", "set": {"views": -5}`)
	t.sendQuery(`"rank_profile": "rate"`).expectJSON(200, formatScores("a=-1 b=-2 c=-3"))
	t.applyOps(formatIncrement("a", client.NewOpID(), 224), formatIncrement("b", client.NewOpID(), -768))
	t.sendQuery(`"rank_profile": "rate"`).expectJSON(200, formatScores("b=0 c=-3 a=-4"))
}

// writeHeatOnBothSides increments a decayed counter of the collection "trends" during a split, and returns the check for after the heal.
func writeHeatOnBothSides(t, isolated tester) (checkConvergence func()) {
	t.collection, isolated.collection = "trends", "trends"
	now := time.Now()
	resent := formatTimedIncrement("split", "heat", 8, now) + `, "set": {"live": true}`
	for _, side := range []tester{t, isolated} {
		side.resendWrite("", resent)
		side.resendWrite("", formatTimedIncrement("split", "heat", 3, now.Add(-30*time.Minute)))
	}
	return func() {
		for _, region := range localcluster.Regions {
			if score, other := t.inRegion(region).expectHeat("split", 8+6/math.Sqrt2, now), t.getHit("split", "trending").Score; score != other {
				t.Errorf("region %s: score = %v, expected exactly %v", region, score, other)
			}
		}
	}
}
