package query

import (
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
)

// Draw asks for random entities of a pool: those that pass the plan's filters, text and exclusions, and Filters.
//
// Each entity of the pool gets an independent priority that is uniform in [0, 1). The result is the Count entities with the
// lowest priorities below MaxPriority, and Hit.Score is the negated priority. So the best hits of several nodes
// are a uniform sample of their pools together, however unequal those are. Hit.JSON has the usual score.
type Draw struct {
	Count       int // 0 means that the plan has no draw.
	MaxPriority float64
	Filters     []Condition
	// ReplacesSearch makes the draw the result of every call. Otherwise only a lookup draws, beside its search.
	ReplacesSearch bool
}

// IsolateDraw returns the plan whose result is the draw of p. Its filters, in the memory of filters, are those of the pool.
func (p *Plan) IsolateDraw(filters []Condition) Plan {
	isolated := *p
	isolated.Filters = append(append(filters[:0], p.Filters...), p.Draw.Filters...)
	isolated.Draw.Filters, isolated.Draw.ReplacesSearch = nil, true
	isolated.HasIDs, isolated.IDs, isolated.PageAfter, isolated.IncludesDeleted = false, nil, nil, false
	isolated.Similarity.IsOptional = true
	isolated.removeCaps()
	return isolated
}

// removeCaps leaves the sources of the plan that p is a copy of unchanged.
func (p *Plan) removeCaps() {
	if p.Caps.IsSet() {
		p.Caps, p.Sources = Caps{}, slices.Clone(p.Sources)
		for index := range p.Sources {
			p.Sources[index].Group = 0
		}
	}
}

func (d *Draw) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendFloat64(codec.AppendUvarint(buffer, d.Count), d.MaxPriority), d.ReplacesSearch)
	return appendFilters(buffer, d.Filters)
}

func (d *Draw) decode(reader *codec.Reader) {
	d.Count, d.MaxPriority, d.ReplacesSearch = reader.Bounded(api.MaxLimit), reader.Float64(), reader.Bool()
	d.Filters = readFilters(reader, d.Filters, OperatorAny)
	if d.Count == 0 || !(d.MaxPriority > 0 && d.MaxPriority <= 1) {
		reader.Failf("a draw has the count %d and the maximum priority %v; expected a positive count and a priority in (0, 1]", d.Count, d.MaxPriority)
	}
}
