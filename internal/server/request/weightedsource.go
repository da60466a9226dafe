package request

import (
	"math"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/weights"
)

// weightedKeys holds the keys of a source that make it weighted.
type weightedKeys struct{ by, byViewer jsontree.Value }

func (k weightedKeys) isPresent() bool { return k.by.IsPresent() || k.byViewer.IsPresent() }

// readWeightedSource sets the condition of source, whose boost has been read. hasOtherCondition is set if it has "in", "in_viewer" or "text".
func (p *QueryParser) readWeightedSource(source *query.Source, value, name jsontree.Value, keys weightedKeys, hasOtherCondition bool) {
	p.requireOpFormat4(keys.by, p.catalog)
	p.requireOpFormat4(keys.byViewer, p.catalog)
	switch {
	case !name.IsPresent():
		p.failf(api.CodeMissingKey, value, `lacks the key "field", which "weighted_by" and "weighted_by_viewer" require`)
	case hasOtherCondition || keys.by.IsPresent() == keys.byViewer.IsPresent():
		p.rejectf(api.CodeInvalidValue, value, "%s", oneConditionMessage)
	case source.Boost < 0:
		p.failf(api.CodeInvalidValue, value, `has the boost %g; that of a weighted source is at least 0, and a negative weight is a dislike`, source.Boost)
	}
	if p.err != nil {
		return
	}
	field, fieldType := p.readField(name, p.collection)
	if fieldType != schema.TypeKeyword && fieldType != schema.TypeKeywords {
		p.rejectf(api.CodeInvalidValue, name, "weights apply to a keyword or keywords field, not a %s field", fieldType)
	}
	source.Condition = query.Condition{Operator: query.OperatorIn, Field: field, IsWeighted: true, FromViewer: keys.byViewer.IsPresent()}
	if source.FromViewer {
		source.ViewerList = p.readViewerField(keys.byViewer, schema.TypeWeights)
		return
	}
	p.weightEntries = p.readWeightEntries(p.weightEntries, keys.by, api.MaxListValues, math.MaxFloat64)
	p.countListValues(keys.by, len(p.weightEntries))
	start := len(p.keyLists)
	p.keyLists = weights.AppendNumberList(p.keyLists, &p.hasher, p.weightEntries)
	source.Keys = p.keyLists[start:]
}
