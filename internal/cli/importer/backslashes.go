package importer

import (
	"errors"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// The values of Options.Backslashes.
const (
	BackslashesEscaped = "escaped" // A backslash starts an escape, as in the text format of PostgreSQL's COPY.
	BackslashesLiteral = "literal" // Backslashes are text.
)

var (
	// escapedTextPattern matches the cells that COPY TO can write.
	escapedTextPattern = regexp.MustCompile(`^(?:[^\\]|\\[\\bfnrtv])*$`)
	escapeReplacer     = strings.NewReplacer(`\\`, `\`, `\b`, "\b", `\f`, "\f", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\v`, "\v")

	errAmbiguousBackslashes = errors.New("its backslashes can be escapes of PostgreSQL's COPY or text; pass --backslashes escaped or --backslashes literal")
	errInvalidEscape        = errors.New(`with --backslashes escaped, expected only the escapes \\, \b, \f, \n, \r, \t and \v`)
)

// backslashState is the result of resolveBackslashes for one cell.
type backslashState uint8

const (
	backslashesResolved backslashState = iota
	backslashesAmbiguous
	backslashesInvalid
)

// backslashEvidence is what the rows so far show about the backslashes of a TSV file.
type backslashEvidence struct {
	hasLiteralBackslashes bool // A cell has a backslash, or quoting, that COPY's text format lacks.
}

// resolveBackslashes decodes the cells that fillCells has taken from record, or marks those that have two readings.
func (r *delimitedReader) resolveBackslashes(record []string) {
	if r.header.delimiter != '\t' || r.backslashes == BackslashesLiteral || r.hasLiteralBackslashes {
		return
	}
	for index := range r.cells {
		switch value := &r.cells[index]; {
		case r.backslashes == BackslashesEscaped:
			value.decodeEscapes(record[index])
		case value.isQuoted && strings.ContainsAny(value.text, "\"\t\n"):
			r.hasLiteralBackslashes = true
		case !strings.Contains(value.text, `\`):
		case !escapedTextPattern.MatchString(value.text):
			r.hasLiteralBackslashes = true
		default:
			value.backslashes = backslashesAmbiguous
		}
	}
}

// decodeEscapes sets the cell from text in COPY's text format, in which spaces are part of the value, as in a quoted cell.
func (c *cell) decodeEscapes(text string) {
	switch {
	case text == "" || text == nullMarker:
	case strings.Contains(text, `\`) && !escapedTextPattern.MatchString(text):
		c.text, c.kind, c.backslashes = text, cellText, backslashesInvalid
	default:
		c.text, c.kind, c.isQuoted = escapeReplacer.Replace(text), cellText, true
	}
}

// checkBackslashes refuses a bound cell that is imported, unless its backslashes have exactly one valid reading.
func (c *cell) checkBackslashes() error {
	switch {
	case c.backslashes == backslashesResolved, !c.isID && c.field == "":
		return nil
	case c.backslashes == backslashesInvalid:
		return errInvalidEscape
	case c.fieldType == "json" && !jsontext.Value(escapeReplacer.Replace(c.text)).IsValid():
		return nil
	}
	return errAmbiguousBackslashes
}
