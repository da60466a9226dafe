// Package schema holds the committed definitions of collections and the encoding of field values.
// Catalogs and collections are immutable once built, and marshal to JSON.
package schema

import (
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// Limits of a catalog.
const (
	MaxCollections = 256
	MaxFields      = 256
	MaxProfiles    = 16
)

// CollectionID is a collection's index in Catalog.Collections. It never changes.
type CollectionID uint16

// FieldID is a field's index in Collection.Fields. It never changes.
type FieldID uint16

// Type is the type of a field. The numbers are part of the disk format.
type Type uint8

// The field types.
const (
	TypeCounter Type = iota
	TypeSet
	TypeKeyword
	TypeKeywords
	TypeText
	TypeNumber
	TypeBoolean
	TypeTimestamp
	TypeJSON
	TypeWeights
	TypeVector
)

var typeNames = []string{"counter", "set", "keyword", "keywords", "text", "number", "boolean", "timestamp", "json", "weights", "vector"}

// HasSetRecord reports whether a field of this type is stored as a set, on disk only, and so is in no index or hit.
func (t Type) HasSetRecord() bool { return t == TypeSet || t == TypeWeights }

func (t Type) String() string { return typeNames[t] }

// Field is one field of a collection.
type Field struct {
	// Name consists of letters, digits, '_', '-' and '.', so it needs no escaping in JSON.
	Name string        `json:"name"`
	Type Type          `json:"type"`
	TTL  time.Duration `json:"ttl_ns,omitempty"` // Sets only; 0 means no expiry.
	// HalfLife is positive for a weights field, and for a decayed counter, whose totals and initial values are each a decay.Amount.
	HalfLife   time.Duration `json:"half_life_ns,omitempty"`
	Dimensions int           `json:"dimensions,omitempty"` // Vectors only.
}

// Weight is the factor of one counter or number in a rank profile.
type Weight struct {
	Field  FieldID `json:"field"`
	Factor float64 `json:"factor"`
}

// RankProfile is one definition of a base score. The zero value scores everything 0.
type RankProfile struct {
	Name string `json:"name"`
	// Version is the collection version that introduced this definition.
	// (Name, Version) identifies the definition within its collection.
	Version   uint64        `json:"version"`
	Weights   []Weight      `json:"weights,omitempty"`      // Sorted by Field.
	TimeField FieldID       `json:"time_field,omitempty"`   // Meaningful only if HalfLife > 0.
	HalfLife  time.Duration `json:"half_life_ns,omitempty"` // 0 means no time component.
	// IsDecayed is set if Weights names decayed counters. They have one half-life, and HalfLife is 0.
	IsDecayed bool `json:"is_decayed,omitempty"`
	// Prior is positive if the profile has a divisor. DivisorWeights is sorted by Field, and names no decayed counter.
	Prior          float64  `json:"prior,omitempty"`
	DivisorWeights []Weight `json:"divisor_weights,omitempty"`
	// Previous is the definition that served when this one was introduced. It does so until this one is indexed.
	Previous *RankProfile `json:"previous,omitempty"`
}

// Score returns the base score for the sum of Factor * value over Weights, in that order,
// and for the time field's value in Unix microseconds (0 if absent). The result is always finite.
// It leaves out the divisor, and does not apply to decayed counters.
func (p *RankProfile) Score(weightedSum float64, unixMicros int64) (score float64) {
	if weightedSum > 0 {
		score = math.Log2(1 + min(weightedSum, math.MaxFloat64))
	}
	if p.HalfLife > 0 {
		score += p.ComputeTimeTerm(unixMicros)
	}
	return score
}

// ComputeTimeTerm returns the part of Score that depends on the time field. HalfLife must be positive.
func (p *RankProfile) ComputeTimeTerm(unixMicros int64) float64 {
	unixMillis := unixMicros / 1000
	if unixMicros%1000 < 0 {
		unixMillis--
	}
	return float64(unixMillis) / (float64(p.HalfLife) / float64(time.Millisecond))
}

// HasDivisor reports whether the profile is a rate.
func (p *RankProfile) HasDivisor() bool { return p.Prior > 0 }

// MinScore returns a lower bound of the base scores.
func (p *RankProfile) MinScore() float64 {
	if p.HalfLife > 0 || p.IsDecayed || p.HasDivisor() {
		return math.Inf(-1)
	}
	return 0
}

// Collection is one version of a collection's schema.
type Collection struct {
	ID       CollectionID  `json:"id"`
	Name     string        `json:"name"`
	Version  uint64        `json:"version"`
	Fields   []Field       `json:"fields"`             // Later versions only append.
	Profiles []RankProfile `json:"profiles,omitempty"` // Sorted by Name.
	// FuzzyFields holds the text fields that prefixes and typos match.
	FuzzyFields FieldList `json:"fuzzy_fields,omitempty"`
	// DefaultProfile is empty or the name of one of Profiles.
	DefaultProfile string     `json:"default_profile,omitempty"`
	Retention      *Retention `json:"retention,omitempty"` // Once set, it stays, with the same Field.
	// ClearedVersion is the version of the catalog that last deleted a collection with this ID, or 0.
	ClearedVersion uint64 `json:"cleared_version,omitempty"`
	// IdentitySalt tells the identities of this collection's ops from those of a deleted one with its ID. It never changes.
	IdentitySalt uint64 `json:"identity_salt,omitempty"`
}

// FindField returns the id of the field with the given name.
func (c *Collection) FindField(name string) (FieldID, bool) {
	for index := range c.Fields {
		if c.Fields[index].Name == name {
			return FieldID(index), true
		}
	}
	return 0, false
}

// FindProfile returns the rank profile with the given name, or nil.
func (c *Collection) FindProfile(name string) *RankProfile {
	for index := range c.Profiles {
		if c.Profiles[index].Name == name {
			return &c.Profiles[index]
		}
	}
	return nil
}

// FindDefaultProfile returns the rank profile of queries that name none, or nil.
func (c *Collection) FindDefaultProfile() *RankProfile {
	if len(c.Profiles) == 1 {
		return &c.Profiles[0]
	}
	return c.FindProfile(c.DefaultProfile)
}

// ListProfileNames returns the names of the rank profiles, sorted.
func (c *Collection) ListProfileNames() (names []string) {
	for index := range c.Profiles {
		names = append(names, c.Profiles[index].Name)
	}
	return names
}

// Catalog is one version of all schemas. The zero value is the empty catalog.
type Catalog struct {
	Version     uint64        `json:"version"`     // Rises by one with each change to any collection or to OpFormat.
	Collections []*Collection `json:"collections"` // Later versions only append or replace.
	// Secret keys the hashes by which queries compare strings. It is drawn when the cluster is created
	// and never changes. No stored entity depends on it, and no client sees it.
	Secret shard.Secret `json:"hash_key"`
	// OpFormat is the newest format of ops that every node can read, or 0 for format 1. It never decreases.
	OpFormat int `json:"op_format,omitempty"`
}

// WithoutSecret returns a copy that may leave the cluster.
func (c *Catalog) WithoutSecret() *Catalog {
	copied := *c
	copied.Secret = shard.Secret{}
	return &copied
}

// FindCollection returns the collection with the given name, or nil.
func (c *Catalog) FindCollection(name string) *Collection {
	for _, collection := range c.Collections {
		if collection.Name == name && !collection.IsDeleted() {
			return collection
		}
	}
	return nil
}

// Collection returns the collection with the given id, or nil if that is unknown or deleted.
func (c *Catalog) Collection(id CollectionID) *Collection {
	if int(id) >= len(c.Collections) || c.Collections[id].IsDeleted() {
		return nil
	}
	return c.Collections[id]
}
