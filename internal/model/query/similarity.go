package query

import (
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/vector"
)

// Similarity gives each entity the bonus Weight * cosine, of its vector in Field and a target. The zero value means none.
type Similarity struct {
	Field      schema.FieldID
	Dimensions int
	Weight     float64 // Positive.
	// The target is in Scope.ViewerLists[ViewerList] if FromViewer is set, otherwise Target. Without one, every cosine is 0.
	Target     vector.Vector
	FromViewer bool
	ViewerList int
	// IsExact forbids a result with Hits.IsApproximate.
	IsExact bool
	// PrefersProof allows that only to a search that has no time for a proof.
	PrefersProof bool
	// IsOptional admits the entities without a vector, with the cosine 0. Otherwise they never match.
	IsOptional bool
}

// IsSet reports whether the plan has a similarity.
func (s *Similarity) IsSet() bool { return s.Weight > 0 }

// MayEstimate reports whether a search may end by an estimate although it has time for a proof.
func (s *Similarity) MayEstimate() bool { return s.IsSet() && !s.IsExact && !s.PrefersProof }

// RequiresVector reports whether only the entities that have a vector in Field match.
func (s *Similarity) RequiresVector() bool { return s.IsSet() && !s.IsOptional }

// PadList turns a viewer's vector into an element of Scope.ViewerLists, whose lengths are multiples of 8.
func PadList(stored vector.Vector) KeyList {
	return append(KeyList(stored), make([]byte, -len(stored)&7)...)
}

// ResolveTarget returns the target of similarity, or nil if there is none.
func (s *Scope) ResolveTarget(similarity *Similarity) vector.Vector {
	if !similarity.FromViewer {
		return similarity.Target
	}
	if list, sizeBytes := s.ViewerList(similarity.ViewerList), vector.SizeBytes(similarity.Dimensions); len(list) >= sizeBytes {
		return vector.Vector(list[:sizeBytes])
	}
	return nil
}

func (s *Similarity) appendTo(buffer []byte) []byte {
	buffer = codec.AppendFloat64(codec.AppendUvarint(append(buffer, byte(s.Field)), s.Dimensions), s.Weight)
	buffer = append(codec.AppendBool(codec.AppendBytes(buffer, s.Target), s.FromViewer), byte(s.ViewerList))
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, s.IsExact), s.IsOptional), s.PrefersProof)
}

func (s *Similarity) decode(reader *codec.Reader) {
	s.Field, s.Dimensions, s.Weight = schema.FieldID(reader.Byte()), reader.Bounded(api.MaxDimensions), reader.Float64()
	s.Target, s.FromViewer, s.ViewerList = reader.Bytes(), reader.Bool(), int(reader.Byte())
	s.IsExact, s.IsOptional, s.PrefersProof = reader.Bool(), reader.Bool(), reader.Bool()
	if !s.IsSet() || s.Weight > api.MaxBoost {
		reader.Failf("a similarity has the weight %g; expected a positive one up to %g", s.Weight, api.MaxBoost)
	}
	if !s.FromViewer && !s.Target.IsValid(s.Dimensions) {
		reader.Failf("the target of a similarity is no vector of %d dimensions", s.Dimensions)
	}
}

// TailEstimate says what a search of a top tier expects of the entities that the tier lacks.
type TailEstimate struct {
	Loss float64 // The share of the hits that those would replace. It is +Inf if the search cannot tell.
	// UnlikelyBonus is the part of the maximum bonus without which none of them would be a hit.
	UnlikelyBonus float64
}
