package request

import (
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/query"
)

// readCount follows all keys that exclude ids, but the cursor.
func (p *QueryParser) readCount(value jsontree.Value) {
	p.query.Count, p.query.ExcludedIDs = p.readFlag(value), p.query.Plan.ExcludedIDs
	if p.query.Count {
		p.requireOpFormat4(value, p.catalog)
	}
}

// needsDiagnosis follows readIDs. Version 0.3.0 accepts "explain" with "ids", so during an upgrade it is no error and adds no reasons.
func (p *QueryParser) needsDiagnosis() bool {
	return p.query.Explain && p.query.Plan.HasIDs && p.catalog.HasOpFormat4()
}

// DescribeStage returns the api.Omission.Reason of an id that fails stage.
func (q *Query) DescribeStage(stage query.Stage, revealsDeleted bool) string {
	switch diagnosis := &q.Plan.Diagnosis; {
	case stage == query.StageDeletion && revealsDeleted:
		return api.OmittedDeleted
	case stage <= query.StageDeletion:
		return api.OmittedNotFound
	case stage == query.StageExclusion, stage == diagnosis.GetPositionStage():
		return api.OmittedExcluded
	case stage == diagnosis.GetTextStage():
		return api.OmittedText
	case stage == diagnosis.GetSourceStage():
		return api.OmittedSources
	case stage == diagnosis.GetSimilarityStage():
		return api.OmittedSimilarity
	default:
		index, _ := slices.BinarySearch(q.filterEnds, int(stage-query.StageFirstFilter)+1)
		return fmt.Sprintf("filters[%d]", index)
	}
}
