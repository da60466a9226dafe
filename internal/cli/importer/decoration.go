package importer

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	commentPattern       = regexp.MustCompile(`^(?:#+|//|--)\s`) // Without the space, it may be a hashtag or a path.
	separatorCellPattern = regexp.MustCompile(`^\s*(?::?-+:?|=+)?\s*$`)
)

// isSeparatorRow reports whether the cells of record are empty or horizontal rules.
func isSeparatorRow(record []string) bool {
	return !slices.ContainsFunc(record, func(text string) bool {
		return text != "" && text[0] > '=' || !separatorCellPattern.MatchString(text)
	})
}

// checkDecoration refuses a record that can be a row, but also a comment, a separator or a repeated header.
// A quoted first cell makes it a row, and so does QuotesLiteral.
func (r *delimitedReader) checkDecoration(record []string, rawRecord []byte) error {
	var description string
	switch {
	case r.quotes == QuotesLiteral, bytes.HasPrefix(bytes.TrimSpace(rawRecord), []byte(`"`)):
		return nil
	case commentPattern.MatchString(record[0]):
		description = "comment"
	case isSeparatorRow(record) && slices.ContainsFunc(trimCells(record), func(text string) bool { return len(text) > 1 }):
		description = "separator"
	case slices.EqualFunc(record[:len(r.header.columns)], r.header.columns, isEqualWithoutPunctuation):
		description = "repeated header"
	default:
		return nil
	}
	return fmt.Errorf("the row starting with %.40q may be a %s; delete it, or quote its first cell if it is data", record[0], description)
}

func isEqualWithoutPunctuation(a, b string) bool {
	dropPunctuation := func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsNumber(character) || unicode.IsMark(character) {
			return character
		}
		return -1
	}
	return strings.Map(dropPunctuation, a) == strings.Map(dropPunctuation, b)
}
