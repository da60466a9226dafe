package query

import (
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// TextMatch changes how Plan.Text matches. The zero value requires every word exactly, and adds nothing to a score.
// A plan whose Text is blank has the zero value.
type TextMatch struct {
	Prefix, Typos bool
	// FuzzyFields holds the fields to which Prefix and Typos apply, if either is set. The router decides that,
	// so an answer does not mix the schemas of its nodes.
	FuzzyFields schema.FieldList
	MinWords    int     // 0 requires all words.
	Weight      float64 // The bonus of a match is Weight times its quality. It is not negative.
}

// IsSet reports whether m is not the zero value.
func (m *TextMatch) IsSet() bool { return m.WidensMatches() || m.Weight > 0 }

// WidensMatches reports whether an entity can match without all terms of the text.
func (m *TextMatch) WidensMatches() bool { return m.Prefix || m.Typos || m.MinWords > 0 }

// GetRequiredText returns a text whose terms every match of the plan has. It may be empty.
func (p *Plan) GetRequiredText() []byte {
	if p.TextMatch.WidensMatches() {
		return nil
	}
	return p.Text
}

func (m *TextMatch) appendTo(buffer []byte) []byte {
	buffer = AppendIndexes(codec.AppendBool(codec.AppendBool(buffer, m.Prefix), m.Typos), m.FuzzyFields)
	return codec.AppendFloat64(codec.AppendUvarint(buffer, m.MinWords), m.Weight)
}

func (m *TextMatch) decode(reader *codec.Reader) {
	m.Prefix, m.Typos = reader.Bool(), reader.Bool()
	m.FuzzyFields = ReadIndexes(reader, m.FuzzyFields)
	m.MinWords, m.Weight = reader.Bounded(api.MaxQueryTextBytes), reader.Float64()
	if isValid := 0 <= m.Weight && m.Weight <= api.MaxBoost; !isValid {
		reader.Failf("the weight of a text match is %g; expected 0 to %g", m.Weight, api.MaxBoost)
	}
}
