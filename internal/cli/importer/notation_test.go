package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

// checkImportedValue compares the field of the entity v1 with expected, or its refusal with the text after "error: ".
func checkImportedValue(t *testing.T, text string, options Options, field, expected string) {
	t.Helper()
	record := importText(t, text, options)
	actual := fmt.Sprint("error: ", record.messages, record.err)
	for _, op := range record.ops {
		if _, isList := op.Set[field].([]any); op.ID == "v1" && isList {
			actual = fmt.Sprintf("%q", op.Set[field])
		} else if op.ID == "v1" {
			actual = fmt.Sprint(op.Set[field])
		}
	}
	cause, expectsError := strings.CutPrefix(expected, "error: ")
	if actual != expected && (!expectsError || !strings.HasPrefix(actual, "error: ") || !strings.Contains(actual, cause)) {
		t.Errorf("%q with %+v: %q, expected %q", text, options.Format, actual, expected)
	}
}

func formatColumn(column string, cells ...string) string {
	text := "id," + column
	for index, value := range cells {
		text += fmt.Sprintf("\nv%d,\"%s\"", index, strings.ReplaceAll(value, `"`, `""`))
	}
	return text
}

func TestListIsReadAsWrittenOrRefused(t *testing.T) {
	const ambiguous, invalid = "error: --list-separator", "error: expected an array"
	for _, testCase := range [][4]string{ // --list-separator, another cell of the column, the cell and its value.
		{"", "{a,b}", "{AC|DC,rock}", `["AC|DC" "rock"]`},
		{"", "{a,b}", "{AC|DC}", `["AC|DC"]`},
		{"", "[a, b]", "[AC|DC, rock]", `["AC|DC" "rock"]`},
		{"", "", "[AC|DC, rock]", ambiguous},
		{"", "[]", "[a|b]", ambiguous},
		{",", "", "[AC|DC, rock]", `["AC|DC" "rock"]`},
		{";", "", "[a;b]", `["a" "b"]`},
		{"", "{a,b}", "{'90s,rockin'}", `["'90s" "rockin'"]`},
		{"", "{a,b}", "{'n'}", `["'n'"]`},
		{"", "", "{rock,'n',roll}", `["rock" "'n'" "roll"]`},
		{"", "{'a', 'b'}", "{'90s,rockin'}", `["90s,rockin"]`},
		{"", "", "{'90s,rockin'}", ambiguous},
		{",", "", "{a[1],b}", `["a[1]" "b"]`},
		{"", "[a, b]", "['90s, rockin']", ambiguous},
		{", ", "[a, b]", "['90s, rockin']", `["'90s" "rockin'"]`},
		{"", "", `["Heroes", rock]`, ambiguous},
		{"", "", "[10,000 Maniacs, rock]", ambiguous},
		{"", "[a, b]", "[10,000 Maniacs]", ambiguous},
		{", ", "", "[10,000 Maniacs, rock]", `["10,000 Maniacs" "rock"]`},
		{"", "[a, b]", "[hip hop]", `["hip hop"]`},
		{"", "[]", "[101 102]", ambiguous},
		{",", "", "[101 102]", ambiguous},
		{" ", "", "[  1 102\n 103]", `["1" "102" "103"]`},
		{" ", "", "[1 2 ... 9]", invalid},
		{"", "", "[np.int64(1), np.int64(2)]", invalid},
		{"", "", "[b'a', b'c']", invalid},
		{"", "", `['caf\xc3\xa9']`, invalid},
		{"", "", "[1.23457e+17, 5]", "error: rounded"},
		{",", "", "(101, 205)", `["101" "205"]`},
		{",", "", "c(101, 205)", `["101" "205"]`},
		{"", "", "character(0)", "[]"},
		{"", "", `c("a", NA)`, invalid},
		{"", "c(1, 5)", "101:103", invalid},
		{"", `c("a", "b")`, "AC|DC", ambiguous},
		{"", "['a', 'b']", "nan", invalid},
		{"", "", "WrappedArray(a)", invalid},
		{",", "", "array(['a', 'b'], dtype=object)", invalid},
		{",", "", "Queue(a, b)", invalid},
		{",", "", "[a, b, c...", invalid},
		{"", "", "(1999)", `["(1999)"]`},
		{"", "a|b", "list(python)|code", `["list(python)" "code"]`},
		{"", "", "16:9", `["16:9"]`},
		{",", "", "[HD],[Live]", `["[HD]" "[Live]"]`},
	} {
		checkImportedValue(t, formatColumn("topics", testCase[1], testCase[2]), Options{Format: Format{ListSeparator: testCase[0]}}, "topics", testCase[3])
	}
}

func TestNumberIsReadAsWrittenOrRefused(t *testing.T) {
	for _, testCase := range [][4]string{ // --decimal-separator, another cell of the column, the cell and its value.
		{".", "", "1.000.000", "error: --decimal-separator"},
		{",", "", "2,500,000", "error: --decimal-separator"},
		{"", "", "1.234.5", "error: one decimal separator"},
		{"", "", "10²", "error: expected a number"},
		{"", "7,5", "1.234", "error: --decimal-separator"},
		{"", "7.5", "1.234", "1.234"},
	} {
		checkImportedValue(t, formatColumn("rating", testCase[1], testCase[2]), Options{Format: Format{DecimalSeparator: testCase[0]}}, "rating", testCase[3])
	}
}

func TestLocalTimeAtAClockChange(t *testing.T) {
	for _, testCase := range [][3]string{
		{"America/New_York", "2024-11-03 01:30", "error: occurs twice"},
		{"America/New_York", "2024-03-10 02:30", "error: does not exist"},
		{"America/New_York", "2024-11-03 01:30 -05:00", "2024-11-03T06:30:00Z"},
		{"America/New_York", "2024-11-03 00:59", "2024-11-03T04:59:00Z"},
		{"America/New_York", "2024-11-03 02:00", "2024-11-03T07:00:00Z"},
		{"Australia/Lord_Howe", "2024-04-07 01:45", "error: occurs twice"},
		{"America/Sao_Paulo", "2018-11-04", "2018-11-04T03:00:00Z"},
	} {
		zone, err := time.LoadLocation(testCase[0])
		if err != nil {
			t.Fatal(err)
		}
		checkImportedValue(t, formatColumn("created_at", "", testCase[1]), Options{Format: Format{TimeZone: zone}}, "created_at", testCase[2])
	}
}

func TestTextIsReadAsWrittenOrRefused(t *testing.T) {
	for _, testCase := range [][2]string{
		{"id,caption\nv1,\"  \"", "  "},
		{"id,caption\nv1,\"\\N\"", `\N`},
		{"id,caption,topics\nv0,a,b\nid,topics,caption\nv1,c,d", "error: import the files separately"},
		{"id,caption,topics\nv1,Hello, world,\nv2,a,b", "error: cell count of 4"},
		{"id,caption\nv1,a,\nv2,b,", "a"},
		{"id,rating\nTotal,3", "error: totals row"},
		{"id,caption,topics\nv1,a ,\"a \"", "a"},
		{"id,caption\r\n\r\n\"v1\", \"a\r\n\"\"b\"\r\n", "a\r\n\"b"},
		{"id,caption\rv1,\"a\rb\nc\"\r", "a\rb\nc"},
		{"id,caption,rating\nv0,\"a, b\",1\nv1,\"Night,2\nv2,plain,3\nv3,27\",4\n", "error: --quotes"},
		{"id, caption, rating\nv1, \"Night, 2\nv3, 27\", 4\n", "error: --quotes"},
		{"id,caption\nv1,\"Night\nv2,27\"\n", "error: --quotes"},
		{"id,caption,rating\nv1,\"Hi, you\nBye, you\",4\n", "Hi, you\nBye, you"},
		{"id,caption,rating\nv1,\"Night, 2\nv2,27\",4\n", "error: --quotes"},
		{"id,caption\nv1,\"Night\nv2,a\nv3,b, c\nv4,27\"\n", "error: --quotes"},
		{"id,caption\nv1,\"a\nb, c\"\nv1,\"d, e\"\nv1,\"a\nb, c\"\n", "a\nb, c"},
		{"id,caption\nv0,a\nid,notes\nv1,b\n", "error: is a header"},
		{"id,caption\nv0,a\nTopics,ID\nb,v1\n", "error: is a header"},
		{"id,caption\nid,Indonesian\nv1,a\n", "a"},
		{"id,caption\nv1,id\n", "id"},
	} {
		checkImportedValue(t, testCase[0], Options{}, "caption", testCase[1])
	}
	for _, encoding := range []string{"utf-8", "shift_jis"} {
		checkImportedValue(t, "id,caption\nv1,Zo\xeb \n", Options{Encoding: encoding}, "caption", "error: --encoding")
	}
}

func TestLowerCaseWordWithOnlyNumbersIsNoTotalsRow(t *testing.T) {
	if record := importText(t, "id,view_count,rating\nsum,3,4\ntotal,5,6", Options{}); record.result.ImportedRows != 2 {
		t.Errorf("messages = %q, expected 2 imported rows", record.messages)
	}
}

func TestRowThatResemblesTheHeaderIsImported(t *testing.T) {
	if record := importText(t, "id,caption\nID,Caption!\nID,Caption\n", Options{}); record.result.ImportedRows != 1 || record.err != nil {
		t.Errorf("result %+v and error %v, expected 1 imported row", record.result, record.err)
	}
}

func TestDecimalCommaIsObservedInEverySpelling(t *testing.T) {
	for _, number := range []string{"\u22122,5", "1,5E+03", "1\u00a0234,5"} {
		checkImportedValue(t, formatColumn("rating", number, "1.234"), Options{}, "rating", "error: --decimal-separator")
	}
}
