package query

import (
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// AppendTo encodes the plan.
func (p *Plan) AppendTo(buffer []byte) []byte {
	buffer = p.appendRanking(codec.AppendUvarint(buffer, p.Collection))
	buffer = codec.AppendUvarint(buffer, len(p.Sources))
	for index := range p.Sources {
		buffer = codec.AppendFloat64(p.Sources[index].appendTo(buffer), p.Sources[index].Boost)
	}
	buffer = codec.AppendBytes(appendFilters(buffer, p.Filters), p.Text)
	buffer = codec.AppendUvarint(codec.AppendBool(buffer, p.HasIDs), len(p.IDs))
	for _, id := range p.IDs {
		buffer = codec.AppendBytes(buffer, id)
	}
	buffer = AppendIndexes(codec.AppendBytes(buffer, p.ExcludedIDs), p.ExcludedLists)
	buffer = codec.AppendBool(buffer, p.PageAfter != nil)
	if p.PageAfter != nil {
		buffer = codec.AppendBytes(codec.AppendFloat64(buffer, p.PageAfter.Score), p.PageAfter.ID)
	}
	return p.appendExtensions(AppendIndexes(buffer, p.Fields))
}

// A plan ends with the extensions that it needs, each after its tag. A node refuses a plan with a tag that it does not know.
const (
	extensionComposition = 1 + iota
	extensionDeleted
	extensionClearedVersions
	extensionProjection
	extensionDraw
	extensionWeightedSources
	extensionSimilarity
	extensionTextMatch
)

const (
	extensionCounting = 9 + iota
	extensionDiagnosis
)

func (p *Plan) appendExtensions(buffer []byte) []byte {
	if p.Counting.IsSet() {
		buffer = codec.AppendUvarint(append(buffer, extensionCounting), p.Counting.ShardCount)
	}
	if p.Diagnosis.IsSet {
		buffer = p.Diagnosis.appendTo(append(buffer, extensionDiagnosis))
	}
	if p.IsComposed() {
		buffer = p.appendComposition(append(buffer, extensionComposition))
	}
	if p.HasWeightedSource() {
		buffer = p.appendWeightedSources(append(buffer, extensionWeightedSources))
	}
	if p.IncludesDeleted {
		buffer = append(buffer, extensionDeleted)
	}
	if p.ClearedVersion != 0 || p.ViewerClearedVersion != 0 {
		buffer = codec.AppendUvarint(codec.AppendUvarint(append(buffer, extensionClearedVersions), p.ClearedVersion), p.ViewerClearedVersion)
	}
	if p.Projection.IsSet {
		buffer = p.appendProjection(append(buffer, extensionProjection))
	}
	if p.Draw.Count > 0 {
		buffer = p.Draw.appendTo(append(buffer, extensionDraw))
	}
	if p.TextMatch.IsSet() {
		buffer = p.TextMatch.appendTo(append(buffer, extensionTextMatch))
	}
	if p.Similarity.IsSet() {
		buffer = p.Similarity.appendTo(append(buffer, extensionSimilarity))
	}
	return buffer
}

func (p *Plan) readExtensions(reader *codec.Reader) {
	p.Counting, p.Diagnosis = Counting{}, Diagnosis{}
	p.IncludesDeleted, p.ClearedVersion, p.ViewerClearedVersion = false, 0, 0
	p.SumsBoosts, p.Caps = false, Caps{GroupHits: p.Caps.GroupHits[:0]}
	p.Projection, p.Draw = Projection{ValueFields: p.Projection.ValueFields[:0]}, Draw{Filters: p.Draw.Filters[:0]}
	p.Similarity, p.TextMatch = Similarity{}, TextMatch{}
	for reader.Len() > 0 {
		switch tag := reader.Byte(); tag {
		case extensionCounting:
			p.Counting.ShardCount = reader.Bounded(shard.MaxCount)
		case extensionDiagnosis:
			p.readDiagnosis(reader)
		case extensionComposition:
			p.readComposition(reader)
		case extensionWeightedSources:
			p.readWeightedSources(reader)
		case extensionDeleted:
			p.IncludesDeleted = true
		case extensionClearedVersions:
			p.ClearedVersion, p.ViewerClearedVersion = reader.Uvarint(), reader.Uvarint()
		case extensionProjection:
			p.readProjection(reader)
		case extensionDraw:
			p.Draw.decode(reader)
		case extensionTextMatch:
			p.TextMatch.decode(reader)
		case extensionSimilarity:
			p.Similarity.decode(reader)
		default:
			reader.Failf("plan extension %d is unknown", tag)
		}
	}
}

func (p *Plan) appendComposition(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(codec.AppendBool(buffer, p.SumsBoosts), byte(p.Caps.ValueField)), p.Caps.ValueHits)
	buffer = codec.AppendUvarint(buffer, len(p.Caps.GroupHits))
	for _, maxHits := range p.Caps.GroupHits {
		buffer = codec.AppendUvarint(buffer, maxHits)
	}
	for index := range p.Sources {
		source := &p.Sources[index]
		buffer = codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(buffer, source.Text), source.Name), source.Group)
	}
	return buffer
}

func (p *Plan) readComposition(reader *codec.Reader) {
	p.SumsBoosts = reader.Bool()
	p.Caps = Caps{ValueField: schema.FieldID(reader.Byte()), ValueHits: reader.Bounded(api.MaxLimit), GroupHits: p.Caps.GroupHits[:0]}
	for range reader.Bounded(1 + api.MaxConditions) {
		p.Caps.GroupHits = append(p.Caps.GroupHits, reader.Bounded(api.MaxLimit))
	}
	hasEmptyPage := p.Caps.IsSet() && p.Caps.PageLimit() == 0
	hasStrayValueCap := !p.Caps.IsSet() && p.Caps.ValueHits > 0
	if hasEmptyPage || hasStrayValueCap {
		reader.Failf("a plan with caps has no positive page limit")
	}
	for index := range p.Sources {
		source := &p.Sources[index]
		source.Text, source.Name, source.Group = reader.Bytes(), reader.Bytes(), reader.Bounded(p.Caps.CountGroups()-1)
	}
}

// Decode replaces the plan with the encoded one. It reuses the plan's slices, and the result aliases data.
func (p *Plan) Decode(data []byte) error {
	reader := codec.NewReader(data)
	p.Collection = schema.CollectionID(reader.Bounded(schema.MaxCollections - 1))
	p.readRanking(reader)
	p.Sources, p.IDs, p.PageAfter = p.Sources[:0], p.IDs[:0], nil
	for range reader.Count(10) {
		p.Sources = append(p.Sources, Source{Condition: readCondition(reader, OperatorText), Boost: reader.Float64()})
	}
	p.Filters = readFilters(reader, p.Filters, OperatorAny)
	p.Text = reader.Bytes()
	p.HasIDs = reader.Bool()
	for range reader.Count(1) {
		p.IDs = append(p.IDs, reader.Bytes())
	}
	p.ExcludedIDs = ReadKeyList(reader)
	p.ExcludedLists = ReadIndexes(reader, p.ExcludedLists)
	if reader.Bool() {
		p.PageAfter = &Cursor{Score: reader.Float64(), ID: reader.Bytes()}
	}
	p.Fields = ReadIndexes(reader, p.Fields)
	p.readExtensions(reader)
	return reader.Finish()
}

// AppendIndexes encodes field ids or viewer list indexes, which are below 256, as one byte each.
func AppendIndexes[T int | schema.FieldID](buffer []byte, indexes []T) []byte {
	buffer = codec.AppendUvarint(buffer, len(indexes))
	for _, index := range indexes {
		buffer = append(buffer, byte(index))
	}
	return buffer
}

// ReadIndexes decodes the output of AppendIndexes into the memory of indexes.
func ReadIndexes[T int | schema.FieldID](reader *codec.Reader, indexes []T) []T {
	indexes = indexes[:0]
	for _, index := range reader.Bytes() {
		indexes = append(indexes, T(index))
	}
	return indexes
}

func appendFilters(buffer []byte, filters []Condition) []byte {
	buffer = codec.AppendUvarint(buffer, len(filters))
	for index := range filters {
		buffer = filters[index].appendTo(buffer)
	}
	return buffer
}

// readFilters decodes the output of appendFilters into the memory of filters.
func readFilters(reader *codec.Reader, filters []Condition, maxOperator Operator) []Condition {
	filters = filters[:0]
	for range reader.Count(2) {
		filter := readCondition(reader, maxOperator)
		if filter.Operator == OperatorText {
			reader.Failf("a filter has the operator of a text source")
		}
		filters = append(filters, filter)
	}
	return filters
}

func (o Operator) hasOperands() bool {
	return 1<<o&(1<<OperatorIn|1<<OperatorNotIn|1<<OperatorRange|1<<OperatorAny) != 0
}

func (c *Condition) appendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(c.Operator), byte(c.Field))
	switch {
	case !c.Operator.hasOperands():
		return buffer
	case c.Operator == OperatorAny:
		buffer = codec.AppendUvarint(buffer, len(c.Alternatives))
		for _, alternative := range c.Alternatives {
			buffer = appendFilters(buffer, alternative)
		}
		return buffer
	case c.Operator == OperatorRange:
		return codec.AppendUint64(codec.AppendUint64(buffer, c.Minimum), c.Maximum)
	case c.FromViewer:
		return append(codec.AppendBool(buffer, true), byte(c.ViewerList))
	default:
		return codec.AppendBytes(codec.AppendBool(buffer, false), c.Keys)
	}
}

func readCondition(reader *codec.Reader, maxOperator Operator) Condition {
	condition := Condition{Operator: Operator(reader.Bounded(int(maxOperator))), Field: schema.FieldID(reader.Byte())}
	switch {
	case !condition.Operator.hasOperands():
	case condition.Operator == OperatorAny:
		for range reader.Count(1) {
			alternative := readFilters(reader, nil, OperatorNotExists)
			if ContainsCondition(alternative, func(c *Condition) bool { return c.Operator == OperatorAll }) {
				reader.Failf("an alternative has a condition without a field")
			}
			condition.Alternatives = append(condition.Alternatives, alternative)
		}
	case condition.Operator == OperatorRange:
		condition.Minimum, condition.Maximum = reader.Uint64(), reader.Uint64()
	case reader.Bool():
		condition.FromViewer, condition.ViewerList = true, int(reader.Byte())
	default:
		condition.Keys = ReadKeyList(reader)
	}
	return condition
}
