package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json/jsontext"
)

// Format says how values are spelled. The zero value accepts every unambiguous spelling.
type Format struct {
	ListSeparator    string         // Between the elements of keywords and sets. Without it, only "|" is unambiguous.
	DecimalSeparator string         // ".", "," or "".
	DateOrder        string         // "dmy", "mdy", "ymd", "ydm" or "".
	TimeZone         *time.Location // Of timestamps without an offset. The default is UTC.

	// mayUseDecimalComma is set for semicolon-separated files, which locales with a decimal comma write, and for a column that has one.
	mayUseDecimalComma bool
	// hasLegacyEncoding is set if the file's encoding has no U+FFFD, which then stands for bytes that it cannot decode.
	hasLegacyEncoding bool
}

func (f *Format) validate() error {
	if !slices.Contains([]string{"", ".", ","}, f.DecimalSeparator) {
		return fmt.Errorf(`--decimal-separator is %q; expected "." or ","`, f.DecimalSeparator)
	}
	if !slices.Contains([]string{"", "dmy", "mdy", "ymd", "ydm"}, f.DateOrder) {
		return fmt.Errorf("--date-order is %q; expected dmy, mdy, ymd or ydm", f.DateOrder)
	}
	return nil
}

// ParseValue converts text, as in a CSV cell, to the value that an op holds for the field.
// Empty text gives nil.
func (f Format) ParseValue(field api.Field, text string) (any, error) {
	if text == "" {
		return nil, nil
	}
	if field.Type == "weights" {
		return ParseWeights([]byte(text))
	}
	if field.Type == "vector" {
		return ParseVector(text, field.Dimensions)
	}
	if field.HalfLife != "" {
		return f.ParseDecayedValue(text)
	}
	f.ListSeparator = cmp.Or(f.ListSeparator, defaultListSeparator)
	return f.parseCell(field.Type, cell{text: text, kind: cellText})
}

// parseCell returns nil for an absent value, an int64 for a counter and a []string for keywords or a set.
func (f Format) parseCell(fieldType string, input cell) (any, error) {
	switch {
	case input.kind == cellEmpty:
		return nil, nil
	case !utf8.ValidString(input.text):
		return nil, errors.New("it is not UTF-8; name the file's encoding with --encoding, such as windows-1252")
	case f.hasLegacyEncoding && strings.ContainsRune(input.text, utf8.RuneError):
		return nil, errors.New("it has bytes that are invalid in the file's encoding; name another with --encoding")
	case fieldType == "keyword" || fieldType == "text":
		return parseString(input)
	case input.isQuoted && (input.text == nullMarker || strings.TrimSpace(input.text) == ""):
		return nil, nil
	case fieldType == "json":
		return parseJSON(input)
	case input.kind == cellJSONValue:
		f.DecimalSeparator = "."
	}
	input.text, f.mayUseDecimalComma = strings.TrimSpace(input.text), f.mayUseDecimalComma || input.hasDecimalComma
	if input.text == "" {
		return nil, nil
	}
	switch fieldType {
	case "counter":
		return f.parseCounter(input.text)
	case "number":
		return f.parseNumber(input.text)
	case "boolean":
		return parseBoolean(input.text)
	case "timestamp":
		if isAbsentTime(input.text) {
			return nil, nil
		}
		value, err := f.parseTimestamp(input.text)
		return value.UTC().Format(time.RFC3339Nano), err
	default:
		return f.parseList(input)
	}
}

// isMissingMarker reports whether text is a word that some program writes for a missing value.
func isMissingMarker(text string) bool {
	return slices.ContainsFunc([]string{"NULL", "None", "NaN", "NaT", "NA", "N/A", "#N/A", "-"}, func(marker string) bool { return strings.EqualFold(marker, text) })
}

func parseString(input cell) (string, error) {
	if input.kind == cellJSONValue && (input.text[0] == '[' || input.text[0] == '{') {
		return "", errors.New("expected a string")
	}
	return input.text, nil
}

func parseJSON(input cell) (any, error) {
	if input.kind == cellJSONString {
		return input.text, nil
	}
	if value := jsontext.Value(input.text); value.IsValid() {
		return value, nil
	}
	return nil, errors.New("expected JSON text")
}

func parseBoolean(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "true", "t", "yes", "y", "1":
		return true, nil
	case "false", "f", "no", "n", "0":
		return false, nil
	default:
		return false, errors.New("expected true, false, yes, no, 1 or 0")
	}
}
