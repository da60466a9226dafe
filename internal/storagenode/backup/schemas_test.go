package backup

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func putDefinition(t *testing.T, catalog *schema.Catalog, name string, definition api.Schema) *schema.Catalog {
	next, err := catalog.Evolve(name, definition, nil)
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, next.FindCollection(name).DateRetention(catalog.FindCollection(name), time.Now()))
	return next
}

// buildCatalog takes changes such as "videos=1h", which sets max_age, and "videos=", which deletes the collection.
func buildCatalog(t *testing.T, changes string) *schema.Catalog {
	catalog := new(schema.Catalog)
	for change := range strings.FieldsSeq(changes) {
		name, maxAge, _ := strings.Cut(change, "=")
		if maxAge == "" {
			catalog, _ = catalog.DeleteCollection(name, nil)
			continue
		}
		definition := api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}}}
		if catalog.FindCollection(name) == nil {
			catalog = putDefinition(t, catalog, name, definition)
		}
		definition.Fields["posted"], definition.Retention = api.Field{Type: "timestamp"}, &api.Retention{Field: "posted", MaxAge: maxAge}
		definition.RankProfiles = map[string]api.RankProfile{"hot": {Weights: map[string]float64{"views": 1}}}
		catalog = putDefinition(t, catalog, name, definition)
	}
	return catalog
}

const backupChanges = "videos=1h drafts=1h drafts= stories=1h"

func TestOtherSchemasAreRefusedBeforeAnyChange(t *testing.T) {
	source := buildCatalog(t, backupChanges)
	for _, changes := range []string{"stories=1h", "videos=2h", "videos=1h videos=", backupChanges + " stories=9h", backupChanges + " stories=", backupChanges + " users=1h"} {
		if _, err := planSchemas(source, buildCatalog(t, changes)); !errors.Is(err, errNeedsNewCluster) {
			t.Errorf("target %q: error = %v, expected a refusal", changes, err)
		}
	}
}

func TestSchemasContinueAfterEveryInterruption(t *testing.T) {
	source, target, changeCount := buildCatalog(t, backupChanges), new(schema.Catalog), 0
	for ; changeCount < 10; changeCount++ {
		plans, err := planSchemas(source, target)
		assertion.RequireNoError(t, err)
		index := slices.IndexFunc(plans, func(plan schemaPlan) bool { return len(plan.definitions) > 0 || plan.isPlaceholder })
		if index < 0 {
			break
		}
		if plan := plans[index]; len(plan.definitions) > 0 {
			target = putDefinition(t, target, plan.name, plan.definitions[0])
		} else {
			target, _ = target.DeleteCollection(plan.name, nil)
		}
	}
	if changeCount != 6 || len(target.ListCollections()) != 2 || target.FindCollection("stories").ID != 2 {
		t.Errorf("%d changes give the collections %v, expected 6 and those of the backup", changeCount, target.ListCollections())
	}
}
