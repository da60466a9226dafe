package query

import (
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/weights"
)

// A weighted source is an In condition whose list is a weights.List. An entity that has one of its keys matches it, and gains
// the Weight.ComputeGain of the sum of its distinct keys' weights. That is at most Boost, which is not negative.
// So Boost alone decides to which source an entity belongs, and every bound of a plain source holds.

// ResolveWeights returns the list of a condition that IsWeighted.
func (s *Scope) ResolveWeights(condition *Condition) weights.List {
	if condition.FromViewer {
		return weights.List(s.ViewerList(condition.ViewerList))
	}
	return weights.List(condition.Keys)
}

// HasWeightedSource reports whether an entity's gain from some source depends on its keys.
func (p *Plan) HasWeightedSource() bool {
	for index := range p.Sources {
		if p.Sources[index].IsWeighted {
			return true
		}
	}
	return false
}

// SumWeights returns the sum of the weights of the distinct keys. It reorders keys.
func SumWeights(list weights.List, keys []uint64) (sum weights.Weight) {
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if index, found := KeyList(list.GetKeys()).Search(key); found {
			sum += list.GetWeight(index)
		}
	}
	return sum
}

func (p *Plan) appendWeightedSources(buffer []byte) []byte {
	for index := range p.Sources {
		buffer = codec.AppendBool(buffer, p.Sources[index].IsWeighted)
	}
	return buffer
}

func (p *Plan) readWeightedSources(reader *codec.Reader) {
	for index := range p.Sources {
		source := &p.Sources[index]
		source.IsWeighted = reader.Bool()
		if isValid := source.Operator == OperatorIn && source.Boost >= 0; source.IsWeighted && !isValid {
			reader.Failf("weighted source %d has operator %d and boost %g", index, source.Operator, source.Boost)
		}
	}
}
