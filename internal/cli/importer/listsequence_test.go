package importer

import "testing"

func TestBracketedAndDelimitedListsAreReadOrRefused(t *testing.T) {
	const both, ambiguous = `["knitting" "wool"]`, "error: --list-separator"
	for _, cell := range []string{"<knitting><wool>", "<knitting> <wool>", "&lt;knitting&gt;&lt;wool&gt;", "[knitting][wool]", "[[knitting]] [[wool]]",
		"{knitting}{wool}", "(knitting)(wool)", `"knitting" "wool"`, "【knitting】【wool】", "|knitting|wool|"} {
		checkImportedValue(t, formatColumn("topics", "", cell), Options{}, "topics", both)
	}
	for _, cell := range []string{"<wool>", "#knitting#wool", "@knitting @wool", ":knitting:wool:", "knitting / wool", "knitting\twool", "knitting • wool", "knitting::wool",
		"knitting،wool", "knitting\rwool", "＃knitting ＃wool", "knitting<br>wool", "<li>knitting</li><li>wool</li>", "knitting -> wool", "knitting && wool"} {
		checkImportedValue(t, formatColumn("topics", "", cell), Options{}, "topics", ambiguous)
	}
	for _, testCase := range [][4]string{ // --list-separator, another cell of the column, the cell and its value.
		{"", "<a><b>", "<wool>", `["wool"]`},
		{"", "[a][b]", "[wool]", `["wool"]`},
		{"", "<a><b>", "<knitting><wo", "error: expected an array"},
		{"", "a|b", "[HD] [Live]", ambiguous},
		{"", "a|b", "<wool>", `["<wool>"]`},
		{"><", "", "<wool>", `["wool"]`},
		{"|", "", "<a><b>", `["<a><b>"]`},
		{"", "a/b", "knitting/wool", ambiguous},
		{"", "rock", "AC/DC", `["AC/DC"]`},
		{"", "rock", "マイケル・ジャクソン", `["マイケル・ジャクソン"]`},
		{"", "rock", "std::vector", `["std::vector"]`},
		{"", "rock", "col·legi", `["col·legi"]`},
		{"", "編み物・毛糸", "料理・和食", ambiguous},
		{"", "a::b", "knitting::wool", ambiguous},
		{"", "go sql json", "knitting wool yarn", ambiguous},
		{"", "hard rock", "hip hop", `["hip hop"]`},
	} {
		checkImportedValue(t, formatColumn("topics", testCase[1], testCase[2]), Options{Format: Format{ListSeparator: testCase[0]}}, "topics", testCase[3])
	}
}
