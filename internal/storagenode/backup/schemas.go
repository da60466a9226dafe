package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/model/schema"
)

var errNeedsNewCluster = errors.New("a restore needs a new cluster, and nothing was changed")

// schemaPlan lists the changes that one collection id of the target still needs.
type schemaPlan struct {
	name         string
	version      uint64 // In the target, or 0.
	identitySalt uint64
	definitions  []api.Schema
	// isPlaceholder is set for a collection that only takes the id of a deleted one, and is then deleted too.
	isPlaceholder bool
}

// planSchemas returns the changes that give target the collections of source, under the same ids.
// It fails unless target is empty, or is what an interrupted restore of source can leave.
func planSchemas(source, target *schema.Catalog) (plans []schemaPlan, err error) {
	if len(target.Collections) > len(source.Collections) {
		return nil, describeMismatch(target.Collections[len(source.Collections)])
	}
	for id, collection := range source.Collections {
		plan := schemaPlan{name: collection.Name, identitySalt: collection.IdentitySalt, isPlaceholder: collection.IsDeleted()}
		if plan.isPlaceholder {
			plan.name, collection = formatPlaceholderName(collection), &schema.Collection{Fields: []schema.Field{{Name: "unused"}}}
		}
		plan.definitions = listDefinitions(collection)
		if id < len(target.Collections) {
			existing := target.Collections[id]
			if existing.IsDeleted() && plan.isPlaceholder {
				continue
			}
			if !plan.skipAppliedDefinitions(existing) {
				return nil, describeMismatch(existing)
			}
		}
		plans = append(plans, plan)
	}
	return plans, nil
}

func describeMismatch(existing *schema.Collection) error {
	if existing.IsDeleted() {
		return fmt.Errorf("the cluster has deleted a collection, unlike the backup; %w", errNeedsNewCluster)
	}
	return fmt.Errorf("the cluster has collection %q, which is not in the backup or was created differently; %w", existing.Name, errNeedsNewCluster)
}

// skipAppliedDefinitions reports whether existing is the result of one of the plan's definitions.
func (p *schemaPlan) skipAppliedDefinitions(existing *schema.Collection) bool {
	actual := existing.Definition()
	p.version, actual.Version = actual.Version, 0
	for index, expected := range p.definitions {
		if actual.Retention != nil && expected.Retention != nil && existing.Retention.MinCutoff >= expected.Retention.MinCutoff.UnixMicro() {
			actual.Retention.MinCutoff = expected.Retention.MinCutoff
		}
		if len(expected.RankProfiles) == 1 { // The only profile is the default, whether or not a catalog says so.
			expected.DefaultRankProfile = actual.DefaultRankProfile
		}
		if reflect.DeepEqual(actual, expected) {
			p.definitions = p.definitions[index+1:]
			return existing.Name == p.name && existing.IdentitySalt == p.identitySalt
		}
	}
	return false
}

// applyChanges makes each change conditional, so that it overwrites none that was made since planSchemas.
func (p schemaPlan) applyChanges(ctx context.Context, router *client.Client) error {
	buildPath := func() string {
		return fmt.Sprintf("/v1/collections/%s?if_version=%d", url.PathEscape(p.name), p.version)
	}
	for _, definition := range p.definitions {
		var committed api.Schema
		if err := router.Call(ctx, http.MethodPut, fmt.Sprint(buildPath(), "&identity_salt=", p.identitySalt), definition, &committed); err != nil {
			return fmt.Errorf("create collection %q: %w", p.name, err)
		}
		p.version = committed.Version
	}
	if p.isPlaceholder {
		if err := router.Call(ctx, http.MethodDelete, buildPath(), nil, nil); err != nil {
			return fmt.Errorf("delete the placeholder collection %q: %w", p.name, err)
		}
	}
	return nil
}

func formatPlaceholderName(deleted *schema.Collection) string {
	return fmt.Sprintf("_deleted-%d-%d", deleted.ID, deleted.ClearedVersion)
}

// listDefinitions returns a series of schemas that gives each field the id that it has in
// collection. One change numbers its new fields in the order of their names.
func listDefinitions(collection *schema.Collection) (definitions []api.Schema) {
	final := collection.Definition()
	final.Version = 0
	if retention := collection.Retention; retention != nil {
		final.Retention.MinCutoff = time.UnixMicro(retention.ComputeCutoff(time.UnixMicro(retention.ChangedAt).Add(schema.RetentionChangeDelay)))
	}
	fields := map[string]api.Field{}
	for id, field := range collection.Fields {
		if id > 0 && field.Name < collection.Fields[id-1].Name {
			definitions = append(definitions, api.Schema{Fields: maps.Clone(fields)})
		}
		fields[field.Name] = final.Fields[field.Name]
	}
	return append(definitions, final)
}
