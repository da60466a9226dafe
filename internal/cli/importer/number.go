package importer

import (
	"errors"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

const maxNumberBytes = 400

var (
	errNotNumber         = errors.New("expected a number, such as 1234.5")
	errNotInteger        = errors.New("expected an integer that fits 64 bits, such as 1234")
	errAmbiguousNumber   = errors.New("the separator can mark thousands or decimals; pass --decimal-separator . or --decimal-separator ,")
	errRepeatedSeparator = errors.New("expected a number with one decimal separator; if the repeated character marks thousands, pass the other as --decimal-separator")

	// decimalCommaPattern matches the numbers that have no reading with a decimal point.
	decimalCommaPattern    = regexp.MustCompile(`^[+\x{2212}-]?(?:[\d.\pZ]+,(?:\d\d?|\d{4,})|(?:0|\d{4,}),\d+|\d+\.\d{3}[.,][\d.,]+)(?:[eE][+-]?\d+)?$`)
	plainNumberPattern     = regexp.MustCompile(`^[+-]?(\d+(\.\d*)?|\.\d+)([eE][+-]?\d{1,3})?$`)
	ambiguousNumberPattern = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}[.,]\d{3}$`)
	groupedIntegerPattern  = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}((,\d{3})+|(\.\d{3})+|([ '’_]\d{3})+)$`)
	groupSeparatorRemover  = strings.NewReplacer(",", "", ".", "", " ", "", "'", "", "’", "", "_", "")
)

// parseCounter accepts every spelling of a number whose value is an int64, and never rounds.
func (f *Format) parseCounter(text string) (int64, error) {
	if value, err := strconv.ParseInt(text, 10, 64); err == nil {
		return value, nil
	}
	plain, err := f.normalizeNumber(text, ',')
	if errors.Is(err, errAmbiguousNumber) || f.DecimalSeparator != "" && errors.Is(err, errRepeatedSeparator) {
		return 0, err
	}
	value, isValid := new(big.Rat).SetString(plain)
	if !isValid || !value.IsInt() || !value.Num().IsInt64() {
		return 0, errNotInteger
	}
	return value.Num().Int64(), nil
}

func (f *Format) parseNumber(text string) (float64, error) {
	plain, err := f.normalizeNumber(text, '.')
	if err != nil {
		return 0, err
	}
	value, err := strconv.ParseFloat(plain, 64)
	if err != nil {
		return 0, errNotNumber
	}
	return value, nil
}

// normalizeNumber rewrites text to match plainNumberPattern.
//
// One separator before exactly three digits has two readings. It gets the English one only if it is
// the usualSeparator of the field's type (1,234 for a counter, 1.234 for a number), in a file that
// shows no sign of a decimal comma.
func (f *Format) normalizeNumber(text string, usualSeparator rune) (string, error) {
	integer, fraction, _ := strings.Cut(text, ".")
	hasPlainShape := integer != "" && len(fraction) != 3 && len(text) <= maxNumberBytes
	hasOnlyDigits := func() bool { return isDigits(integer) && isDigits(fraction) }
	if f.DecimalSeparator != "," && hasPlainShape && hasOnlyDigits() {
		return text, nil // The usual spelling needs no pattern.
	}
	if hasNonDecimalDigit(text) {
		return "", errNotNumber
	}
	text = strings.ReplaceAll(norm.NFKC.String(text), "−", "-")
	decimalIndex := strings.LastIndexAny(text, ".,")
	switch {
	case f.DecimalSeparator != "":
		decimalIndex = strings.LastIndex(text, f.DecimalSeparator)
	case ambiguousNumberPattern.MatchString(text):
		if f.mayUseDecimalComma || !strings.ContainsRune(text, usualSeparator) {
			return "", errAmbiguousNumber
		}
		decimalIndex = strings.IndexByte(text, '.')
	case groupedIntegerPattern.MatchString(text):
		decimalIndex = -1
	}
	integer, fraction = text, ""
	if decimalIndex >= 0 {
		integer, fraction = text[:decimalIndex], "."+text[decimalIndex+1:]
		if strings.IndexByte(integer, text[decimalIndex]) >= 0 {
			return "", errRepeatedSeparator
		}
	}
	if groupedIntegerPattern.MatchString(integer) {
		integer = groupSeparatorRemover.Replace(integer)
	}
	if len(text) > maxNumberBytes || strings.Contains(integer, ".") || !plainNumberPattern.MatchString(integer+fraction) {
		return "", errNotNumber
	}
	return integer + fraction, nil
}

// hasNonDecimalDigit reports whether text has a character such as ², which NFKC would turn into a digit.
func hasNonDecimalDigit(text string) bool {
	return strings.ContainsFunc(text, func(character rune) bool { return character > unicode.MaxASCII && unicode.Is(unicode.No, character) })
}

func isDigits(text string) bool { return strings.TrimLeft(text, "0123456789") == "" }
