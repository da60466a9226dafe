// Package query defines a validated query as routers send it and indexes execute it, and its hits.
package query

import (
	"errors"
	"time"

	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Errors of a search.
var (
	// ErrDeadlineExceeded means that Scope.Deadline passed before the search finished.
	ErrDeadlineExceeded = errors.New("query deadline exceeded")
	// ErrProfileNotReady means that the plan's rank profile is not indexed on this node.
	ErrProfileNotReady = errors.New("rank profile is not indexed")
	// ErrSchemaUnknown means that the plan names a collection or field that this node does not know yet.
	ErrSchemaUnknown = errors.New("collection or field is unknown to this node")
	// ErrAnswerTooLarge means that the hits exceed Scope.MaxBytes.
	ErrAnswerTooLarge = errors.New("hits exceed the size limit of an answer")
	// ErrViewerNotFound means that the viewer was never written, or is purged.
	ErrViewerNotFound = errors.New("viewer is unknown or purged")
)

// Operator is the test that a Condition applies.
type Operator uint8

// The operators. For a keywords field, In matches if any element is listed and NotIn if none is.
// An absent value matches only All, NotIn and NotExists.
const (
	OperatorAll       Operator = iota // Matches every entity. Sources only.
	OperatorIn                        // The value's key is in the condition's list.
	OperatorNotIn                     // The value's key is not in the condition's list. Filters only.
	OperatorRange                     // Minimum <= key <= Maximum. Filters on counters, numbers and timestamps only.
	OperatorText                      // The text field has every word of Source.Text. Sources only.
	OperatorExists                    // The register has a value that is not an empty list. Filters only.
	OperatorNotExists                 // Its opposite.
	OperatorAny                       // All conditions of one of Condition.Alternatives match. Filters only.
)

// Condition tests one field, or combines other conditions.
type Condition struct {
	Operator Operator
	Field    schema.FieldID
	// The list of In and NotIn is Scope.ViewerLists[ViewerList] if FromViewer is set, otherwise Keys.
	Keys             KeyList
	FromViewer       bool
	IsWeighted       bool // Sources with In only. The list is a weights.List.
	ViewerList       int
	Minimum, Maximum uint64
	Alternatives     [][]Condition // Of Any. None of them is an Any.
}

// ContainsCondition reports whether isMatch holds for one of filters or, for an Any, for a condition in its alternatives.
func ContainsCondition(filters []Condition, isMatch func(*Condition) bool) bool {
	for index := range filters {
		filter := &filters[index]
		if filter.Operator != OperatorAny && isMatch(filter) {
			return true
		}
		for _, alternative := range filter.Alternatives {
			if ContainsCondition(alternative, isMatch) {
				return true
			}
		}
	}
	return false
}

// SharesViewerList reports whether both conditions apply one operator to one field and one list of the viewer.
func (c *Condition) SharesViewerList(other *Condition) bool {
	isSameList := c.FromViewer && other.FromViewer && c.ViewerList == other.ViewerList
	return isSameList && c.Field == other.Field && c.Operator == other.Operator
}

// Source admits candidates and boosts their scores.
type Source struct {
	Condition
	Boost float64
	Text  []byte
	Name  []byte // Rendered in each hit that belongs to the source, unless it is empty.
	Group int    // An index in Caps.GroupHits. Group 0 holds the sources without a cap.
	// RerankGroup replaces Group in a plan with a Projection. A search only copies it to each Candidate.
	RerankGroup int
}

// Cursor is the last hit of the previous page.
type Cursor struct {
	Score float64
	ID    []byte
}

// Plan is the part of a query that is the same for every node.
type Plan struct {
	Collection schema.CollectionID
	// ClearedVersion and ViewerClearedVersion tell the collection, and the viewer's, from others that had or will have their ids.
	ClearedVersion, ViewerClearedVersion uint64
	// Profile is the whole definition, without Previous, so every node scores by the same one.
	Profile   schema.RankProfile
	Sources   []Source // Empty means that every entity matches, with boost 0.
	Filters   []Condition
	Text      []byte // Empty means no text condition.
	TextMatch TextMatch
	// IDs restricts the candidates if HasIDs is set. It has no repeats.
	IDs    [][]byte
	HasIDs bool
	// ExcludedIDs and the Scope.ViewerLists at the indexes ExcludedLists hold keys of ids.
	ExcludedIDs     KeyList
	ExcludedLists   []int
	PageAfter       *Cursor
	IncludesDeleted bool
	Fields          []schema.FieldID // The fields of each hit; no sets and no repeats.
	// SumsBoosts adds the boosts of all matching sources, in descending order, instead of taking the highest.
	SumsBoosts bool
	Caps       Caps
	// DecayTime is the Unix millisecond as of which hits show decayed counters. It is 0 if the collection has none.
	DecayTime  int64
	Projection Projection
	Draw       Draw
	Counting   Counting
	Diagnosis  Diagnosis
	Similarity Similarity
}

// Scope is the part of a query that is particular to one call.
type Scope struct {
	Shards shard.Set
	Limit  int // With Plan.Caps, see Caps.GetGroupLimit.
	// MinScore excludes hits with a lower score if HasMinScore is set.
	MinScore    float64
	HasMinScore bool
	// GroupMinScores is MinScore for each Source.Group that is below its length.
	GroupMinScores []float64
	ViewerLists    []KeyList
	// If HasTailBound is set, the index is a top tier, and lacks entities with base scores up to TailBound. Neither is encoded.
	TailBound    float64
	HasTailBound bool
	MaxBytes     int       // Of the hits. 0 means no limit.
	Deadline     time.Time // Zero means none.
	// Yield, if not nil, is called by a long search about every 250 µs, with no lock held,
	// so that the caller can run short searches first.
	Yield func()
	// ReserveBytes, if not nil, receives the expected size of large hits before they are rendered. Its error ends the search.
	ReserveBytes func(sizeBytes int) error
}

// ViewerList returns the viewer's list at index. A list that was not supplied is empty.
func (s *Scope) ViewerList(index int) KeyList {
	if index >= len(s.ViewerLists) {
		return nil
	}
	return s.ViewerLists[index]
}

// ResolveKeys returns the list of an In or NotIn condition.
func (s *Scope) ResolveKeys(condition *Condition) KeyList {
	if condition.IsWeighted {
		return s.ResolveWeights(condition).GetKeys()
	}
	if condition.FromViewer {
		return s.ViewerList(condition.ViewerList)
	}
	return condition.Keys
}

// CountKeys returns the total length of the lists of the plan's sources and filters. A viewer's list counts once for each use.
func (s *Scope) CountKeys(plan *Plan) (keyCount int) {
	for index := range plan.Sources {
		keyCount += s.ResolveKeys(&plan.Sources[index].Condition).Len()
	}
	return keyCount + s.countFilterKeys(plan.Filters)
}

func (s *Scope) countFilterKeys(filters []Condition) (keyCount int) {
	for index := range filters {
		keyCount += s.ResolveKeys(&filters[index]).Len()
		for _, alternative := range filters[index].Alternatives {
			keyCount += s.countFilterKeys(alternative)
		}
	}
	return keyCount
}

// IsComposed reports whether the plan has caps, summed boosts, a similarity, or a source with a name, a RerankGroup, text or weights.
func (p *Plan) IsComposed() bool {
	for index := range p.Sources {
		source := &p.Sources[index]
		isLabelled := len(source.Name) > 0 || source.RerankGroup > 0
		if isLabelled || source.Operator == OperatorText || source.IsWeighted {
			return true
		}
	}
	return p.SumsBoosts || p.Caps.IsSet() || p.Similarity.IsSet()
}
