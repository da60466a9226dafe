package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func TestParseValue(t *testing.T) {
	semicolons, decimalComma, decimalPoint := Format{mayUseDecimalComma: true}, Format{DecimalSeparator: ","}, Format{DecimalSeparator: "."}
	for _, testCase := range []struct {
		fieldType string
		format    Format
		texts     []string
		expected  string // The value, or "error: " and a part of the message.
	}{
		{"counter", Format{}, []string{"12000", "+12000", "12,000", "12 000", "12\u00a0000", "12'000", "12000.0", "1.2E+04", "１２０００", "12,000.00", "12.000,00"}, "12000"},
		{"counter", Format{}, []string{"9223372036854775807", "9,223,372,036,854,775,807", "9223372036854775807.0"}, "9223372036854775807"},
		{"counter", Format{}, []string{"9223372036854775808", "1.5", "12,00,0", "n/a", "NaN", "0x10", "1e999", "1/1"}, "error: expected an integer"},
		{"counter", Format{}, []string{"12.000"}, "error: --decimal-separator"},
		{"counter", semicolons, []string{"12,000", "12.000"}, "error: --decimal-separator"},
		{"counter", decimalComma, []string{"12.000"}, "12000"},
		{"counter", decimalPoint, []string{"12.000"}, "12"},
		{"number", Format{}, []string{"-1234.5", "−1234.5", "-1,234.5", "-1.234,5", "-1 234,5", "-1234,5"}, "-1234.5"},
		{"number", Format{}, []string{"1.234"}, "1.234"},
		{"number", semicolons, []string{"0,125", "0.125"}, "0.125"},
		{"number", Format{}, []string{"1,234"}, "error: --decimal-separator"},
		{"number", semicolons, []string{"1.234"}, "error: --decimal-separator"},
		{"number", Format{}, []string{"inf", "NaN", "1e999", "$5", "(2.25)", "1.2.3"}, "error: expected a number"},
		{"number", decimalComma, []string{"1.5"}, "error: expected a number"},
		{"boolean", Format{}, []string{"TRUE", "True", "yes", "1"}, "true"},
		{"boolean", Format{}, []string{"2"}, "error: expected true"},
		{"timestamp", Format{}, []string{
			"2024-03-25T14:05:00.000Z", "2024-03-25 14:05", "2024-03-25t14:05:00z", "2024-03-25T19:35:00+0530", "2024-03-25 15:05:00+01", "2024/03/25 14:05:00 UTC",
			"25.03.2024 14:05", "3/25/2024 2:05 pm", "25 Mar 2024 14:05:00", "Mon, 25 Mar 2024 14:05:00 GMT", "1711375500", "1711375500.0", "1711375500000",
			"1711375500000000", "1711375500000000000",
		}, "2024-03-25T14:05:00Z"},
		{"timestamp", Format{TimeZone: time.FixedZone("", 9*3600)}, []string{"2024-03-25 09:00"}, "2024-03-25T00:00:00Z"},
		{"timestamp", Format{}, []string{"01/02/2024", "18.01.11"}, "error: --date-order"},
		{"timestamp", Format{DateOrder: "dmy"}, []string{"01/02/2024", "1.2.24", "2024-02-01"}, "2024-02-01T00:00:00Z"},
		{"timestamp", Format{DateOrder: "ydm"}, []string{"24.01.02", "2024/01/02", "2024-01-02", "2024-02-01T00:00"}, "2024-02-01T00:00:00Z"},
		{"timestamp", Format{}, []string{"45376", "45376.58"}, "error: spreadsheet"},
		{"timestamp", Format{}, []string{"2024-02-30", "yesterday"}, "error: expected a date"},
		{"timestamp", Format{}, []string{"2024-03-25 14:05 CST"}, "error: does not identify one time zone"},
		{"keywords", Format{}, []string{"a|b c", " a | b c |", `["a", "b c"]`}, "[a b c]"},
		{"keywords", Format{}, []string{
			`['a', 'b c']`, `[ "a", 'b\x20c', ]`, `[u'a', u'b c']`, `['a' 'b c']`, `('a', 'b c')`, `{'a', 'b c'}`, `{a,"b c"}`, `[a, b c]`, `c("a", "b c")`,
		}, "[a b c]"},
		{"keywords", Format{}, []string{`["it's", 'a|b, \'c\'']`}, "[it's a|b, 'c']"},
		{"keywords", Format{}, []string{"[]", "{}", "set()"}, "[]"},
		{"keywords", Format{}, []string{"[HD]|[Live]"}, "[[HD] [Live]]"},
		{"keywords", Format{}, []string{`['a', 'b`, `['a', ...]`, `['a', None]`, `[['a']]`, `{'a': 1}`, `[{'a': 1}]`}, "error: expected an array"},
		{"set", Format{ListSeparator: ";"}, []string{"a|b;c"}, "[a|b c]"},
		{"json", Format{}, []string{"{a}"}, "error: expected JSON"},
		{"text", Format{}, []string{"Zo\xeb"}, "error: --encoding"},
	} {
		for _, text := range testCase.texts {
			value, err := testCase.format.ParseValue(api.Field{Type: testCase.fieldType}, text)
			message, expectsError := strings.CutPrefix(testCase.expected, "error: ")
			if expectsError != (err != nil) || (expectsError && !strings.Contains(err.Error(), message)) || (!expectsError && fmt.Sprint(value) != message) {
				t.Errorf("%s %q with %+v = %v, %v; expected %s", testCase.fieldType, text, testCase.format, value, err, testCase.expected)
			}
		}
	}
}
