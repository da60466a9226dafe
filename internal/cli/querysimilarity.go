package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cli/importer"
	"github.com/spf13/pflag"
)

// similarityFlags override the similarity of a query.
type similarityFlags struct {
	overrides api.Similarity
	numbers   string
}

func (f *similarityFlags) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&f.numbers, "similar-to", "", "`vector` whose cosine with each item's is added to the score, such as '[0.1, -0.2]'")
	flags.StringVar(&f.overrides.ToID, "similar-to-id", "", "`id` of the item whose vector is used instead")
	flags.StringVar(&f.overrides.ToViewer, "similar-to-viewer", "", "vector `field` of the viewer that is used instead")
	flags.StringVar(&f.overrides.Field, "similarity-field", "", "vector `field` of the items (default the only one)")
	flags.Float64Var(&f.overrides.Weight, "similarity-weight", 0, "positive `factor` of the cosine")
	flags.BoolVar(&f.overrides.Exact, "exact", false, "search by similarity until the page is proven")
}

func (f *similarityFlags) applyFlags(query *api.QueryRequest, getSchema schemaGetter) (err error) {
	hasTarget, hasWeight := cmp.Or(f.numbers, f.overrides.ToID, f.overrides.ToViewer) != "", f.overrides.Weight != 0
	if hasTarget {
		query.Similarity = cmp.Or(query.Similarity, &api.Similarity{})
		query.Similarity.To, query.Similarity.ToID, query.Similarity.ToViewer = nil, f.overrides.ToID, f.overrides.ToViewer
	}
	similarity := query.Similarity
	weight := f.overrides.Weight
	hasOptions := hasWeight || f.overrides.Field != "" || f.overrides.Exact
	switch {
	case similarity == nil && hasOptions:
		return errors.New(`--similarity-field, --similarity-weight and --exact need --similar-to, --similar-to-id, --similar-to-viewer, or a --file with "similarity"`)
	case similarity == nil:
		return nil
	case hasWeight && (!(weight > 0) || math.IsInf(weight, 0)):
		return fmt.Errorf("--similarity-weight is %g; expected a positive number", weight)
	case !hasWeight && hasTarget && similarity.Weight == 0:
		return errors.New("--similarity-weight is missing or 0; 10 makes a cosine of 0.1 worth twice the engagement")
	}
	similarity.Field, similarity.Weight = cmp.Or(f.overrides.Field, similarity.Field), cmp.Or(f.overrides.Weight, similarity.Weight)
	similarity.Exact = similarity.Exact || f.overrides.Exact
	if !hasTarget {
		return nil
	}
	field, err := selectVectorField(similarity, getSchema)
	if err != nil || f.numbers == "" {
		return err
	}
	if similarity.To, err = importer.ParseVector(f.numbers, field.Dimensions); err != nil {
		return fmt.Errorf("--similar-to is %.80q: %w", f.numbers, err)
	}
	return nil
}

// selectVectorField returns the definition of the field of similarity, which defaults to the only vector of the schema.
func selectVectorField(similarity *api.Similarity, getSchema schemaGetter) (api.Field, error) {
	definition, err := getSchema()
	if err != nil {
		return api.Field{}, err
	}
	var names []string
	for name, field := range definition.Fields {
		if field.Type == "vector" {
			names = append(names, name)
		}
	}
	if similarity.Field == "" && len(names) == 1 {
		similarity.Field = names[0]
	}
	if slices.Sort(names); !slices.Contains(names, similarity.Field) {
		return api.Field{}, fmt.Errorf("--similarity-field is %q; expected one of the collection's vector fields, which are %q", similarity.Field, names)
	}
	return definition.Fields[similarity.Field], nil
}
