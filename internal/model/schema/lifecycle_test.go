package schema

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestRetentionCannotBeRemovedOrMoved(t *testing.T) {
	const fields = `"fields": {"posted": {"type": "timestamp"}, "edited": {"type": "timestamp"}, "views": {"type": "counter"}}`
	applyChanges(t, []schemaChange{
		{fields, "", 1, ""},
		{fields + `, "retention": {"field": "views", "max_age": "1h"}`, api.CodeInvalidSchema, 1, ""},
		{fields + `, "retention": {"field": "posted", "max_age": "30 days"}`, api.CodeInvalidSchema, 1, ""},
		{fields + `, "retention": {"field": "posted", "max_age": "1h"}`, "", 2, ""},
		{fields + `, "retention": {"field": "posted", "max_age": "60m"}`, "", 2, ""},
		{fields + `, "retention": {"field": "edited", "max_age": "1h"}`, api.CodeSchemaConflict, 2, ""},
		{fields, api.CodeSchemaConflict, 2, ""},
		{fields + `, "retention": {"field": "posted", "max_age": "2h"}`, "", 3, ""},
	})
}

// A router may adopt a change up to RetentionChangeDelay after its time.
func TestCutoffNeverMovesBack(t *testing.T) {
	random, now, catalog := rand.New(rand.NewPCG(1, 0)), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), &Catalog{}
	drawDuration := func(maximum time.Duration) time.Duration {
		return time.Millisecond + time.Duration(random.Int64N(int64(maximum))).Truncate(time.Millisecond)
	}
	for step := range 2000 {
		now = now.Add(drawDuration(3 * time.Second))
		maxAge := drawDuration(20 * time.Second)
		next, err := catalog.Evolve("videos", api.Schema{Fields: map[string]api.Field{"posted": {Type: "timestamp"}}, Retention: &api.Retention{Field: "posted", MaxAge: maxAge.String()}}, nil)
		assertion.RequireNoError(t, err)
		replaced, collection := catalog.FindCollection("videos"), next.Collections[0]
		assertion.RequireNoError(t, collection.DateRetention(replaced, now))
		if adoptedAt := now.Add(drawDuration(RetentionChangeDelay)); replaced != nil && collection.Retention.ComputeCutoff(adoptedAt) < replaced.Retention.ComputeCutoff(adoptedAt) {
			t.Fatalf("step %d: at %v, %+v has a lower cutoff than its predecessor %+v", step, adoptedAt, collection.Retention, replaced.Retention)
		}
		if later := now.Add(maxAge + RetentionChangeDelay); collection.Retention.ComputeCutoff(later) != later.Add(-maxAge).UnixMicro() {
			t.Fatalf("step %d: at %v, the cutoff of %+v does not follow its max_age", step, later, collection.Retention)
		}
		catalog = next
	}
}

func TestDeletedCollectionsDoNotCountTowardTheLimit(t *testing.T) {
	catalog, definition := &Catalog{}, api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}}}
	for number := range 3 * MaxCollections {
		created, err := catalog.Evolve("videos", definition, new(uint64(0)))
		assertion.RequireNoError(t, err)
		id := created.FindCollection("videos").ID
		catalog, err = created.DeleteCollection("videos", new(uint64(1)))
		assertion.RequireNoError(t, err)
		if int(id) != number%MaxCollections || created.IsDeletedSince(id, created.Version) || !catalog.IsDeletedSince(id, created.Version) || catalog.FindCollection("") != nil {
			t.Fatalf("collection %d had id %d and left %+v", number, id, catalog.Collections[id])
		}
	}
	for number := range MaxCollections + 1 {
		next, err := catalog.Evolve(fmt.Sprint("c", number), definition, nil)
		if refusal, _ := err.(*api.Error); (err != nil) != (number == MaxCollections) || err != nil && refusal.Code != api.CodeLimitExceeded {
			t.Fatalf("creating collection %d gives the error %v, expected one only beyond %d", number+1, err, MaxCollections)
		}
		catalog = next
	}
}
