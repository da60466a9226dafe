package query

import (
	"iter"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
)

// Diagnosis makes a search of Plan.IDs also put a Verdict on each id of its shards in Hits.Report. The zero value means no verdicts.
type Diagnosis struct {
	IsSet bool
	// FilterCount is the number of Plan.Filters that come from the request. The others hide expired entities.
	FilterCount int
	// MatchesNoSource stands for an empty list of sources, which Plan.Sources cannot express.
	MatchesNoSource bool
}

// Stage numbers the tests of an id, in the order in which an answer reports their failures.
// The stage of the filter at index i is StageFirstFilter + i, so the later ones depend on the plan.
type Stage int

// The stages that precede the filters.
const (
	StageExistence Stage = iota
	StageDeletion
	StageExclusion
	StageFirstFilter
)

// GetTextStage returns the stage that follows the filters.
func (d *Diagnosis) GetTextStage() Stage { return StageFirstFilter + Stage(d.FilterCount) }

// GetSourceStage returns the stage of Plan.Sources.
func (d *Diagnosis) GetSourceStage() Stage { return d.GetTextStage() + 1 }

// GetSimilarityStage returns the stage that requires a vector.
func (d *Diagnosis) GetSimilarityStage() Stage { return d.GetSourceStage() + 1 }

// GetPositionStage returns the stage of Plan.PageAfter.
func (d *Diagnosis) GetPositionStage() Stage { return d.GetSimilarityStage() + 1 }

// GetMatchStage returns the Verdict.Stage of an id that fails no test.
func (d *Diagnosis) GetMatchStage() Stage { return d.GetPositionStage() + 1 }

// RestrictToStage returns a plan without caps that applies only the tests of p up to last.
func (p *Plan) RestrictToStage(last Stage) Plan {
	d, restricted := &p.Diagnosis, p.isolateMatching()
	if last < d.GetPositionStage() {
		restricted.PageAfter = nil
	}
	if last < d.GetSimilarityStage() {
		restricted.Similarity = Similarity{}
	}
	if last < d.GetSourceStage() {
		restricted.Sources, restricted.SumsBoosts = nil, false
	}
	if last < d.GetTextStage() {
		restricted.Text, restricted.TextMatch = nil, TextMatch{}
		restricted.Filters = slices.Concat(p.Filters[:max(last+1-StageFirstFilter, 0)], p.Filters[d.FilterCount:])
	}
	if last < StageExclusion {
		restricted.ExcludedIDs, restricted.ExcludedLists = nil, nil
	}
	if last < StageDeletion {
		restricted.IncludesDeleted = true
	}
	return restricted
}

func (d *Diagnosis) appendTo(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendUvarint(buffer, d.FilterCount), d.MatchesNoSource)
}

func (p *Plan) readDiagnosis(reader *codec.Reader) {
	p.Diagnosis = Diagnosis{IsSet: true, FilterCount: reader.Bounded(len(p.Filters)), MatchesNoSource: reader.Bool()}
}

// Verdict is the first test that an id fails.
type Verdict struct {
	Index int // In Plan.IDs.
	Stage Stage
	Score float64 // The usual score of a match.
}

// AppendTo encodes the verdict.
func (v Verdict) AppendTo(buffer []byte) []byte {
	return codec.AppendFloat64(codec.AppendUvarint(codec.AppendUvarint(buffer, v.Index), int(v.Stage)), v.Score)
}

// ReadVerdicts iterates over a report on the plan, up to any malformed part.
func (p *Plan) ReadVerdicts(report []byte) iter.Seq[Verdict] {
	return func(yield func(Verdict) bool) {
		for reader := codec.NewReader(report); reader.Len() > 0 && len(p.IDs) > 0; {
			verdict := Verdict{reader.Bounded(len(p.IDs) - 1), Stage(reader.Bounded(int(p.Diagnosis.GetMatchStage()))), reader.Float64()}
			if reader.Err() != nil || !yield(verdict) {
				return
			}
		}
	}
}
