package schema

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
)

var namePattern = regexp.MustCompile(`^[\pL\pN_][\pL\pM\pN_.-]{0,63}$`)

// Evolve returns the catalog in which the named collection has the given definition.
// It is deterministic, and returns the receiver if nothing changes. If ifVersion is not nil it
// must equal the collection's version, which is 0 for a new collection. Errors are *api.Error.
func (c *Catalog) Evolve(name string, definition api.Schema, ifVersion *uint64) (*Catalog, error) {
	if err := validateName("collection", name); err != nil {
		return nil, err
	}
	current := c.FindCollection(name)
	if current == nil {
		current = c.allocateCollection(name)
	}
	if current == nil {
		return nil, api.Errorf(api.CodeLimitExceeded, "collection %q exceeds the limit of %d collections", name, MaxCollections)
	}
	if err := current.checkVersion(ifVersion); err != nil {
		return nil, err
	}
	next, err := current.applyDefinition(definition)
	if next == current {
		return c, nil
	}
	// A version above the collection's is not outdated: the definition was copied from another collection or cluster.
	if definition.Version != 0 && definition.Version < current.Version {
		return nil, api.Errorf(api.CodeVersionMismatch, "version is %d, but collection %q is at version %d; read the schema again and repeat the change",
			definition.Version, name, current.Version)
	}
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.checkFieldTypes(next), c.checkFuzzyFields(next)); err != nil {
		return nil, err
	}
	return c.replaceCollection(next), nil
}

// checkFieldTypes refuses the fields that a node of the cluster may be unable to store.
func (c *Catalog) checkFieldTypes(next *Collection) error {
	for _, field := range next.Fields {
		if (field.Type == TypeWeights || field.Type == TypeVector) && !c.HasOpFormat4() {
			return newSchemaError("fields.%s.type is %q, which needs version 0.4.0 on every node; finish the upgrade first", field.Name, field.Type)
		}
	}
	return nil
}

func (c *Collection) checkVersion(ifVersion *uint64) error {
	if ifVersion != nil && *ifVersion != c.Version {
		return api.Errorf(api.CodeVersionMismatch, "if_version is %d, but collection %q is at version %d", *ifVersion, c.Name, c.Version)
	}
	return nil
}

// replaceCollection returns the next version of the catalog, which has next at its id.
func (c *Catalog) replaceCollection(next *Collection) *Catalog {
	collections := make([]*Collection, max(len(c.Collections), int(next.ID)+1))
	copy(collections, c.Collections)
	collections[next.ID] = next
	return &Catalog{Version: c.Version + 1, Collections: collections, Secret: c.Secret, OpFormat: c.OpFormat}
}

// applyDefinition returns the next version of the collection, or the receiver if definition changes nothing.
func (c *Collection) applyDefinition(definition api.Schema) (*Collection, error) {
	next := &Collection{ID: c.ID, Name: c.Name, Version: c.Version + 1, Fields: slices.Clone(c.Fields), ClearedVersion: c.ClearedVersion, IdentitySalt: c.IdentitySalt}
	if err := next.addFields(definition.Fields); err != nil {
		return nil, err
	}
	if err := next.setFuzzyFields(definition.Fields); err != nil {
		return nil, err
	}
	if err := next.addProfiles(definition.RankProfiles, c); err != nil {
		return nil, err
	}
	if err := next.setDefaultProfile(definition.DefaultRankProfile, c); err != nil {
		return nil, err
	}
	if err := next.setRetention(definition.Retention, c); err != nil {
		return nil, err
	}
	sameProfiles := slices.EqualFunc(next.Profiles, c.Profiles, func(a, b RankProfile) bool {
		return a.Name == b.Name && a.Version == b.Version
	})
	sameFields := len(next.Fields) == len(c.Fields) && slices.Equal(next.FuzzyFields, c.FuzzyFields)
	sameSettings := next.DefaultProfile == c.DefaultProfile && next.Retention == c.Retention
	if sameFields && sameProfiles && sameSettings {
		return c, nil
	}
	return next, nil
}

func (c *Collection) addFields(definitions map[string]api.Field) error {
	for _, name := range slices.Sorted(maps.Keys(definitions)) {
		field, err := parseField(name, definitions[name])
		if err != nil {
			return err
		}
		id, exists := c.FindField(name)
		switch {
		case !exists && len(c.Fields) == MaxFields:
			return api.Errorf(api.CodeLimitExceeded, "field %q exceeds the limit of %d fields", name, MaxFields)
		case !exists:
			c.Fields = append(c.Fields, field)
		case c.Fields[id].Type != field.Type:
			return api.Errorf(api.CodeSchemaConflict, "fields.%s.type cannot change from %q to %q", name, c.Fields[id].Type, field.Type)
		case c.Fields[id].TTL != field.TTL:
			return api.Errorf(api.CodeSchemaConflict, "fields.%s.ttl cannot change from %q to %q", name, formatDuration(c.Fields[id].TTL), formatDuration(field.TTL))
		case c.Fields[id].Dimensions != field.Dimensions:
			return api.Errorf(api.CodeSchemaConflict, "fields.%s.dimensions cannot change from %d to %d; add another field instead", name, c.Fields[id].Dimensions, field.Dimensions)
		case c.Fields[id].HalfLife != field.HalfLife:
			return api.Errorf(api.CodeSchemaConflict, "fields.%s.half_life cannot change from %q to %q; add another field instead",
				name, formatDuration(c.Fields[id].HalfLife), formatDuration(field.HalfLife))
		}
	}
	for _, field := range c.Fields {
		if _, kept := definitions[field.Name]; !kept {
			return api.Errorf(api.CodeSchemaConflict, "fields leaves out the existing field %q; a field cannot be removed", field.Name)
		}
	}
	if len(c.Fields) == 0 {
		return newSchemaError("fields is empty; a collection needs at least one field")
	}
	return nil
}

func parseField(name string, definition api.Field) (field Field, err error) {
	if err := validateName("field", name); err != nil {
		return Field{}, err
	}
	typeIndex := slices.Index(typeNames, strings.ToLower(definition.Type))
	if typeIndex < 0 {
		return Field{}, newSchemaError("fields.%s.type is %.80q; expected one of %s", name, definition.Type, strings.Join(typeNames, ", "))
	}
	field = Field{Name: name, Type: Type(typeIndex), Dimensions: definition.Dimensions}
	if err := field.checkDimensions(); err != nil {
		return Field{}, err
	}
	if field.Type == TypeWeights && definition.HalfLife == "" {
		return Field{}, newSchemaError(`fields.%s lacks half_life, which a weights field requires, such as "72h"`, name)
	}
	if definition.HalfLife != "" {
		if field.Type != TypeCounter && field.Type != TypeWeights {
			return Field{}, newSchemaError("fields.%s.half_life is %.80q, but only a counter has a half_life, or a weights field", name, definition.HalfLife)
		}
		field.HalfLife, err = parseDuration("fields."+name+".half_life", definition.HalfLife)
		if err != nil {
			return Field{}, err
		}
	}
	if definition.TTL == "" {
		return field, nil
	}
	if field.Type != TypeSet {
		return Field{}, newSchemaError("fields.%s.ttl is %.80q, but only a set has a ttl", name, definition.TTL)
	}
	field.TTL, err = parseDuration("fields."+name+".ttl", definition.TTL)
	return field, err
}

func (f *Field) checkDimensions() error {
	switch {
	case f.Type != TypeVector && f.Dimensions != 0:
		return newSchemaError("fields.%s.dimensions is %d, but only a vector has dimensions", f.Name, f.Dimensions)
	case f.Type != TypeVector:
		return nil
	case f.Dimensions == 0:
		return newSchemaError("fields.%s lacks dimensions, which a vector requires, such as 128", f.Name)
	case f.Dimensions < 0 || f.Dimensions > api.MaxDimensions:
		return newSchemaError("fields.%s.dimensions is %d; expected 1 to %d", f.Name, f.Dimensions, api.MaxDimensions)
	}
	return nil
}

func (c *Collection) addProfiles(definitions map[string]api.RankProfile, current *Collection) error {
	if definitions == nil && len(current.Profiles) > 0 {
		return api.Errorf(api.CodeSchemaConflict, `rank_profiles is absent, but collection %q has the rank profiles %q; include them, or send "rank_profiles": {} to remove them`,
			c.Name, current.ListProfileNames())
	}
	if len(definitions) > MaxProfiles {
		return api.Errorf(api.CodeLimitExceeded, "rank_profiles has %d profiles; the limit is %d", len(definitions), MaxProfiles)
	}
	for _, name := range slices.Sorted(maps.Keys(definitions)) {
		profile, err := c.parseProfile(name, definitions[name])
		if err != nil {
			return err
		}
		if existing := current.FindProfile(name); existing != nil {
			profile = replaceProfile(*existing, profile)
		}
		c.Profiles = append(c.Profiles, profile)
	}
	return nil
}

// setDefaultProfile keeps the default of current if name is empty.
func (c *Collection) setDefaultProfile(name string, current *Collection) error {
	if name != "" && c.FindProfile(name) == nil {
		return newSchemaError("default_rank_profile is %.80q; expected one of the rank profiles %q", name, c.ListProfileNames())
	}
	name = cmp.Or(name, current.DefaultProfile)
	if name == "" && len(current.Profiles) == 1 && len(c.Profiles) > 1 {
		name = current.Profiles[0].Name
	}
	if c.FindProfile(name) != nil {
		c.DefaultProfile = name
	}
	return nil
}

// replaceProfile keeps existing, with its version, if replacement defines the same score.
func replaceProfile(existing, replacement RankProfile) RankProfile {
	sameDecay := existing.TimeField == replacement.TimeField && existing.HalfLife == replacement.HalfLife
	sameDivisor := slices.Equal(existing.DivisorWeights, replacement.DivisorWeights) && existing.Prior == replacement.Prior
	if slices.Equal(existing.Weights, replacement.Weights) && sameDecay &&
		sameDivisor {
		return existing
	}
	existing.Previous = nil
	replacement.Previous = &existing
	return replacement
}

func (c *Collection) parseProfile(name string, definition api.RankProfile) (profile RankProfile, err error) {
	if err := validateName("rank profile", name); err != nil {
		return profile, err
	}
	path := "rank_profiles." + name
	profile = RankProfile{Name: name, Version: c.Version}
	if err := c.parseTerms(&profile, path, definition); err != nil {
		return profile, err
	}
	if definition.TimeField == "" && definition.HalfLife == "" {
		return profile, nil
	}
	if profile.IsDecayed {
		return profile, newSchemaError("%s weights decayed counters, so it cannot have a time_field or a half_life of its own", path)
	}
	id, found := c.FindField(definition.TimeField)
	if !found || c.Fields[id].Type != TypeTimestamp {
		return profile, newSchemaError("%s.time_field is %.80q, which is not a timestamp field", path, definition.TimeField)
	}
	profile.TimeField = id
	profile.HalfLife, err = parseDuration(path+".half_life", definition.HalfLife)
	return profile, err
}

// Definition returns the collection in the form of the HTTP interface.
func (c *Collection) Definition() api.Schema {
	definition := api.Schema{Version: c.Version, Fields: map[string]api.Field{}, DefaultRankProfile: c.DefaultProfile, Retention: c.describeRetention()}
	if len(c.Profiles) > 0 {
		definition.RankProfiles = map[string]api.RankProfile{}
	}
	for id, field := range c.Fields {
		definition.Fields[field.Name] = api.Field{Type: field.Type.String(), Fuzzy: c.FuzzyFields.Contains(FieldID(id)), TTL: formatDuration(field.TTL), HalfLife: formatDuration(field.HalfLife), Dimensions: field.Dimensions}
	}
	for _, profile := range c.Profiles {
		exported := api.RankProfile{Weights: c.describeWeights(profile.Weights), HalfLife: formatDuration(profile.HalfLife)}
		if profile.HasDivisor() {
			exported.DivideBy = &api.Divisor{Weights: c.describeWeights(profile.DivisorWeights), Prior: profile.Prior}
		}
		if profile.HalfLife > 0 {
			exported.TimeField = c.Fields[profile.TimeField].Name
		}
		definition.RankProfiles[profile.Name] = exported
	}
	return definition
}

func validateName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return newSchemaError("%s name %.80q is invalid: use 1 to 64 letters, digits, '_', '-' and '.', not starting with '-' or '.'", kind, name)
	}
	return nil
}

func parseDuration(path, text string) (time.Duration, error) {
	duration, err := time.ParseDuration(strings.ToLower(text))
	if err != nil || duration < time.Millisecond {
		return 0, newSchemaError("%s is %.80q; expected a duration of at least 1ms with the unit ms, s, m or h, such as \"168h\" for 7 days", path, text)
	}
	return duration, nil
}

// formatDuration writes 24 hours as "24h" rather than "24h0m0s", and 0 as "".
func formatDuration(duration time.Duration) string {
	switch text := duration.String(); {
	case duration == 0:
		return ""
	case duration%time.Hour == 0:
		return strings.TrimSuffix(text, "0m0s")
	case duration%time.Minute == 0:
		return strings.TrimSuffix(text, "0s")
	default:
		return text
	}
}

func newSchemaError(format string, arguments ...any) error {
	return api.Errorf(api.CodeInvalidSchema, format, arguments...)
}
