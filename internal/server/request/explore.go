package request

import (
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
)

// readExplore follows readFilters, and precedes the viewer's "required".
func (p *QueryParser) readExplore(value, ids jsontree.Value) {
	var filters, positions jsontree.Value
	if !value.IsPresent() || !p.bindObject(value, optional("filters", &filters), required("positions", &positions)) {
		return
	}
	if ids.IsPresent() {
		p.failf(api.CodeInvalidValue, value, `cannot be combined with "ids"`)
	}
	plan := &p.query.Plan
	start := len(plan.Filters)
	p.readFilters(filters)
	plan.Filters, plan.Draw.Filters = plan.Filters[:start], append(plan.Draw.Filters, plan.Filters[start:]...)
	if !p.hasElements(positions, api.MaxExploredPositions) {
		return
	}
	for _, element := range positions.Elements {
		position := int(p.readInteger(element, 0, api.MaxLimit-1))
		switch {
		case position >= p.query.Limit:
			p.rejectf(api.CodeInvalidValue, element, `positions count from 0, so expected one below the "limit" of %d`, p.query.Limit)
		case slices.Contains(p.query.ExploredPositions, position):
			p.rejectf(api.CodeInvalidValue, element, "an earlier element has the same position")
		}
		p.query.ExploredPositions = append(p.query.ExploredPositions, position)
	}
	slices.Sort(p.query.ExploredPositions)
	plan.Draw.Count, plan.Draw.MaxPriority = len(p.query.ExploredPositions), 1 // The router lowers it for each stage.
}
