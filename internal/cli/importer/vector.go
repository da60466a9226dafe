package importer

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/vector"
)

var errNotVector = errors.New("expected numbers such as [0.1, -0.2], or the base64 of little-endian float32")

// ParseVector parses numbers as JSON, Python, NumPy, R or PostgreSQL print a list, or their base64. It refuses what a router would.
func ParseVector(text string, dimensions int) (api.Vector, error) {
	numbers, err := parseVectorNumbers(text)
	if err != nil || len(numbers) != dimensions {
		var decoded api.Vector
		if decoded.UnmarshalJSON([]byte(strconv.Quote(strings.TrimSpace(text)))) == nil && (err != nil || len(decoded) == dimensions) {
			numbers, err = decoded, nil
		}
	}
	switch {
	case err != nil:
		return nil, err
	case len(numbers) != dimensions:
		return nil, fmt.Errorf("it has %d numbers, but the field has %d dimensions", len(numbers), dimensions)
	}
	_, err = vector.AppendQuantized(nil, numbers)
	return numbers, err
}

func parseVectorNumbers(text string) (numbers api.Vector, err error) {
	isSeparator := func(character rune) bool { return unicode.IsSpace(character) || strings.ContainsRune(",;|", character) }
	for _, element := range strings.FieldsFunc(strings.Trim(strings.TrimPrefix(strings.TrimSpace(text), "c("), "[]{}()"), isSeparator) {
		if element == "..." {
			return nil, errors.New(`it is abridged with "..."; write all numbers, in NumPy with tolist()`)
		}
		number, err := strconv.ParseFloat(element, 32)
		if errors.Is(err, strconv.ErrSyntax) {
			return nil, errNotVector
		}
		numbers = append(numbers, float32(number)) // One out of range is infinite, which ParseVector refuses.
	}
	return numbers, nil
}

// addVectorCell sets the field, or clears it for an empty cell.
func (m *columnMapper) addVectorCell(op *api.Op, input cell) error {
	if text := strings.TrimSpace(input.text); input.kind == cellEmpty || text == "" || text == nullMarker {
		putEntry(&op.Set, input.field, nil)
		return nil
	}
	numbers, err := ParseVector(input.text, m.fields[input.field].Dimensions)
	if err == nil {
		putEntry(&op.Set, input.field, any(numbers.Base64()))
	}
	return err
}
