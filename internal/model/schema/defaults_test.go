package schema

import (
	"errors"
	"testing"

	"github.com/feeddb/feeddb/api"
)

// schemaChange is a definition, without its braces, and its expected effect.
type schemaChange struct {
	members         string
	expectedCode    api.Code
	expectedVersion uint64
	expectedDefault string
}

const (
	oneField  = `"fields": {"views": {"type": "counter"}}`
	twoFields = `"fields": {"views": {"type": "counter"}, "likes": {"type": "counter"}}`
)

func applyChanges(t *testing.T, changes []schemaChange) {
	t.Helper()
	catalog := &Catalog{}
	for _, change := range changes {
		var code api.Code
		next, err := evolveFromJSON(t, catalog, "{"+change.members+"}", nil)
		if refusal, isRefused := errors.AsType[*api.Error](err); isRefused {
			code = refusal.Code
		} else {
			catalog = next
		}
		collection := catalog.FindCollection("videos")
		actual := schemaChange{members: change.members, expectedCode: code, expectedVersion: collection.Version}
		if profile := collection.FindDefaultProfile(); profile != nil {
			actual.expectedDefault = profile.Name
		}
		if actual != change {
			t.Fatalf("result = %v (error %v), expected %v", actual, err, change)
		}
		if repeated, err := catalog.Evolve("videos", collection.Definition(), nil); repeated != catalog {
			t.Fatalf("after %s: the collection's own definition gives %+v, %v, expected no change", change.members, repeated, err)
		}
	}
}

func TestProfilesAreRemovedOnlyExplicitly(t *testing.T) {
	applyChanges(t, []schemaChange{
		{oneField + `, "rank_profiles": {"hot": {}}`, "", 1, "hot"},
		{oneField, api.CodeSchemaConflict, 1, "hot"},
		{twoFields + `, "rank_profiles": null`, api.CodeSchemaConflict, 1, "hot"},
		{oneField + `, "rank_profiles": {}`, "", 2, ""},
		{twoFields, "", 3, ""},
	})
}

func TestOutdatedVersionCannotChangeTheSchema(t *testing.T) {
	applyChanges(t, []schemaChange{
		{`"version": 7, ` + oneField + `, "rank_profiles": {"hot": {}}`, "", 1, "hot"}, // A copy of another collection's schema.
		{`"version": 1, ` + twoFields + `, "rank_profiles": {"top": {}}`, "", 2, "top"},
		{`"version": 1, ` + twoFields + `, "rank_profiles": {"top": {}}`, "", 2, "top"}, // A resend.
		{`"version": 1, ` + twoFields + `, "rank_profiles": {"hot": {}}`, api.CodeVersionMismatch, 2, "top"},
		{`"version": 1, ` + oneField + `, "rank_profiles": {"top": {}}`, api.CodeVersionMismatch, 2, "top"},
		{`"version": 1, ` + twoFields, api.CodeVersionMismatch, 2, "top"},
		{`"version": 2, ` + twoFields, api.CodeSchemaConflict, 2, "top"},
		{twoFields + `, "rank_profiles": {"hot": {}}`, "", 3, "hot"},
	})
}

func TestDefaultProfile(t *testing.T) {
	const profiles = oneField + `, "rank_profiles": `
	applyChanges(t, []schemaChange{
		{profiles + `{"hot": {}}`, "", 1, "hot"},
		{profiles + `{"best": {}, "hot": {}}`, "", 2, "hot"},
		{profiles + `{"best": {}, "hot": {}, "top": {}}`, "", 3, "hot"},
		{profiles + `{"best": {}, "hot": {}, "top": {}}, "default_rank_profile": "top"`, "", 4, "top"},
		{profiles + `{"best": {}, "hot": {}, "top": {}}`, "", 4, "top"},
		{profiles + `{"best": {}, "hot": {}}, "default_rank_profile": "top"`, api.CodeInvalidSchema, 4, "top"},
		{profiles + `{"best": {}, "hot": {}}`, "", 5, ""},
		{profiles + `{"best": {}}`, "", 6, "best"},
	})
}
