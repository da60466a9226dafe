package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"golang.org/x/text/encoding/unicode"
)

var testSchema = api.Schema{Fields: map[string]api.Field{
	"caption": {Type: "text"}, "topics": {Type: "keywords"}, "view_count": {Type: "counter"}, "viewers": {Type: "set"},
	"rating": {Type: "number"}, "created_at": {Type: "timestamp"}, "extra": {Type: "json"}, "is_live": {Type: "boolean"},
}}

// importRecord is what an import sent and reported.
type importRecord struct {
	ops      []api.Op
	messages []string
	result   Result
	err      error
}

// serveRequest acts as a router that finds the id "invalid" invalid, and forbids a write of the id "forbidden".
// The entities "purged" and "deleted" are in those states, and "incremented" has a view_count of 100 + 50.
func (r *importRecord) serveRequest(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/v1/increments" {
		json.NewEncoder(writer).Encode(api.IncrementsResponse{MaxLagMS: new(int64), Counters: []api.IncrementedCounter{{ID: "incremented", Field: "view_count", Initial: 100, Increments: 50}}})
		return
	}
	var batch api.WriteRequest
	if request.URL.Path == "/v1/query" {
		fmt.Fprint(writer, "{}")
		return
	}
	if json.NewDecoder(request.Body).Decode(&batch) != nil {
		json.NewEncoder(writer).Encode(testSchema)
		return
	}
	var hidden []api.HiddenOp
	for index, op := range batch.Ops {
		batch.Ops[index].OpID = "" // It differs between runs.
		if op.ID == "purged" || op.ID == "deleted" {
			hidden = append(hidden, api.HiddenOp{Index: index, Entity: api.EntityState(op.ID)})
		}
		if code := map[string]api.Code{"invalid": api.CodeInvalidValue, "forbidden": api.CodeForbidden}[op.ID]; code != "" {
			writer.WriteHeader(code.HTTPStatus())
			json.NewEncoder(writer).Encode(api.WriteResponse{Error: &api.Error{Code: code}, Failures: []api.WriteFailure{{Index: index, Code: code, Outcome: api.OutcomeRefused}}})
			return
		}
	}
	r.ops = append(r.ops, batch.Ops...)
	json.NewEncoder(writer).Encode(api.WriteResponse{Acknowledged: len(batch.Ops), Hidden: hidden})
}

func importText(t *testing.T, text string, options Options) *importRecord {
	record := &importRecord{}
	server := httptest.NewServer(http.HandlerFunc(record.serveRequest))
	defer server.Close()
	cluster, err := client.New(client.Options{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	options.Collection, options.Writer.Concurrency = "videos", 1
	var skippedColumns []string
	options.OnSkippedColumn = func(column string) { skippedColumns = append(skippedColumns, "skipped "+column) }
	options.OnRefusedRow = func(row RefusedRow) {
		record.messages = append(record.messages, fmt.Sprintf("line %d: %v", row.Line, row.Cause))
	}
	record.result, record.err = Import(t.Context(), cluster, strings.NewReader(text), options)
	record.messages = append(record.messages, skippedColumns...)
	return record
}

func TestSpellingsOfAFileGiveTheSameOps(t *testing.T) {
	const clean = "id,caption,topics,view_count\nv1,Zoë,a|b,1200\nv2,,,5\n"
	expected := []api.Op{
		{Collection: "videos", ID: "v1", Set: map[string]any{"caption": "Zoë", "topics": []any{"a", "b"}}, Initial: map[string]int64{"view_count": 1200}},
		{Collection: "videos", ID: "v2", Set: map[string]any{"caption": nil, "topics": nil}, Initial: map[string]int64{"view_count": 5}},
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for name, testCase := range map[string]struct {
		text    string
		options Options
	}{
		"clean":              {text: clean},
		"semicolons":         {text: "sep=;\n" + strings.ReplaceAll(clean, ",", ";")},
		"tabs":               {text: strings.ReplaceAll(clean, ",", "\t")},
		"spaces":             {text: strings.ReplaceAll(clean, ",", " , ")},
		"CRLF":               {text: strings.ReplaceAll(clean, "\n", "\r\n")},
		"CR":                 {text: strings.ReplaceAll(clean, "\n", "\r")},
		"trailing delimiter": {text: strings.ReplaceAll(clean, "\n", ",\n")},
		"byte order mark":    {text: "\ufeff" + clean},
		"UTF-16":             {text: utf16},
		"windows-1252":       {strings.ReplaceAll(clean, "ë", "\xeb"), Options{Encoding: "windows-1252"}},
		"title":              {text: "Videos of \"March\", 2024\n,,,\n" + clean},
		"empty rows":         {text: strings.ReplaceAll(clean, "\n", "\n\n  \n,,,\n")},
		"repeated header":    {text: strings.Replace(clean, "v2", "id,caption,topics,view_count\nv2", 1)},
		"header words":       {text: strings.NewReplacer("id", "ID", "view_count", "View Count").Replace(clean)},
		"other names":        {strings.NewReplacer("id", "key", "caption", "Title").Replace(clean), Options{IDColumn: "key", Renames: map[string]string{"title": "caption"}}},
		"JSON Lines": {text: "\ufeff" + `{"id": "v1", "caption": "Zo\u00eb", "topics": ["a", "b"], "viewCount": 1.2e3}` + "\r\n\r\n" +
			`{"view_count": "5", "caption": null, "topics": null, "ID": "v2"}`},
	} {
		record := importText(t, testCase.text, testCase.options)
		if record.err != nil || record.messages != nil || record.result != (Result{ImportedRows: 2}) || !reflect.DeepEqual(record.ops, expected) {
			t.Errorf("%s: %+v, expected only the ops %+v", name, *record, expected)
		}
	}
}

func TestQuotesAndQuotedSpacesAreKept(t *testing.T) {
	for text, expected := range map[string]string{
		"id,caption\nv1,a 5\" disk\n":          `a 5" disk`,
		"id\tcaption\n\nv1\t\"Hi\" she said\n": `"Hi" she said`,
		"id,caption\nv1,\" a,\"\"b\r\nc \"\n":  " a,\"b\r\nc ",
	} {
		if record := importText(t, text, Options{}); len(record.ops) != 1 || record.ops[0].Set["caption"] != expected {
			t.Errorf("%q: %+v, expected the caption %q", text, *record, expected)
		}
	}
}

func TestEachRefusedRowAndSkippedColumnIsNamed(t *testing.T) {
	const csvStart, jsonStart = "id,caption,view_count\nv1,\"a\nb\",1\n", `{"id": 1, "caption": "a"}` + "\n"
	for text, expected := range map[string]string{
		csvStart + "v2,b,many":           `line 4: column "view_count" is "many"`,
		csvStart + ",b,1":                `line 4: the id column "id" is empty`,
		csvStart + "v2,b":                "cell count of 2; the header has 3",
		csvStart + "v2,b,c,1":            "cell count of 4; the header has 3",
		csvStart + "v2,\"b,1\nv3,c,1\n":  "line 4: a quote is not closed, so all rows up to line 5",
		csvStart + "1.23457E+17,b,1":     `line 4: column "id" is "1.23457E+17": it was rounded`,
		csvStart + "\"1,23457E+17\",b,1": "it was rounded",
		csvStart + "1e+17,b,1":           "it was rounded",
		csvStart + "17.0,b,1":            "floating-point",
		"id\tcaption\tview_count\nv0\ta\t1\nv1\t\"Night\t1\nv2\tb\nv3\t7\"\t4": "--quotes escaped or --quotes literal",
		"id\tcaption\tview_count\nv0\ta\t1\nv1\t\"Night\nv2\t27\"\t4":          "--quotes escaped or --quotes literal",
		csvStart + "None,b,1":                                        "marker of a missing value",
		csvStart + "nan,b,1":                                         "marker of a missing value",
		csvStart + "null,b,1":                                        "marker of a missing value",
		csvStart + "#SPILL!,b,1":                                     "spreadsheet's error",
		csvStart + "#NAME?,b,1":                                      "spreadsheet's error",
		"id,viewers\n12e45,a\nv2,1.23457E+17":                        `line 3: column "viewers" is "1.23457E+17": it was rounded`,
		"id,topics\nv1,a\nv2,\"cats, piano\"":                        "--list-separator ','",
		"id,caption,view_count\nv0,a,1\nv1,\"Night,1\nv2,27\",2":     "line 3: \"v1,\\\"Night,1\" and the next 1 lines can be one row",
		"\"id\"\tcaption\nv0\ta\nv1\t\"Night\nv2\t27\"":              "--quotes escaped or --quotes literal",
		jsonStart + `{"id": 1.2345678901234568e+17, "caption": "b"}`: "it was rounded",
		csvStart + "Total,,1":                                        "totals row",
		csvStart + "invalid,b,1":                                     "line 4: invalid_value",
		"id,caption,notes\nv1,a,b":                                   "skipped notes",
		"id,Caption,caption\nv1,a,b":                                 "skipped Caption",
		jsonStart + `{"id": "v2", "caption": "b"`:                    "is not one JSON object",
		jsonStart + `{"id": "v2", "caption": "b"} {}`:                "after the top-level value",
		jsonStart + `{"id": ["v2"], "caption": "b"}`:                 `line 2: column "id"`,
		jsonStart + `{"id": "v2", "topics": [["a"]]}`:                "expected an array of strings",
		jsonStart + `{"id": "v2", "rating": 1, "Rating": 2}`:         `both match the field "rating"`,
		jsonStart + `{"id": "v2", "viewers": []}`:                    "no value for any field",
	} {
		record := importText(t, text, Options{})
		if record.err != nil || len(record.ops) != 1 || len(record.messages) != 1 || !strings.Contains(record.messages[0], expected) {
			t.Errorf("%q: %+v, expected one op and the message %q", text, *record, expected)
		}
	}
}

func TestUnusableFileGivesAnErrorThatNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		" \n":                                "empty",
		"video_id,caption\nv1,a|b|c":         `["video_id" "caption"]; name one with --id-column`,
		`{"video_id": "v1", "caption": "a"}`: `["video_id" "caption"]; name one with --id-column`,
		"id,caption\n123456789012345000,a\n123456789012345000,b": `line 2 has the id "123456789012345000"`,
		"id,view_count\nv1,1\nincremented,150":                   `line 3 (id "incremented") has 150 for the counter "view_count", which has the initial value 100 and increments of 50; pass --counters initial|total`,
		"id,notes\nv1,a":                                         "no column matches a field",
		"id,caption,caption\nv1,a,b":                             "both match",
		"[\n{\"id\": \"v1\"}]":                                   "JSON array",
		"PK\x03\x04":                                             "spreadsheet",
		"id,caption\nforbidden,a":                                "line 2: write videos",
		"id,caption\nv1,\"" + strings.Repeat("x\n", maxRowBytes): "closing quote",
		`{"@error":{"code":"shard_missing"}}`:                    "line 1 ends an incomplete export",
	} {
		if record := importText(t, text, Options{}); record.ops != nil || !strings.Contains(fmt.Sprint(record.err), expected) {
			t.Errorf("%.60q: %+v, expected the error %q", text, *record, expected)
		}
	}
}

func TestLastRowOfAnIDWinsInALargeFile(t *testing.T) {
	const rowCount = 2 * sequentialLineCount
	text := []byte("id,view_count\n")
	for index := range rowCount {
		text = fmt.Appendf(text, "v%d,%d\n", index%7, index+1)
	}
	record, latest := importText(t, string(text), Options{}), map[string]int64{}
	for _, op := range record.ops {
		if op.Initial["view_count"] <= latest[op.ID] {
			t.Fatalf("id %s: row %d was sent after row %d", op.ID, op.Initial["view_count"], latest[op.ID])
		}
		latest[op.ID] = op.Initial["view_count"]
	}
	if expected := (Result{ImportedRows: rowCount, CounterOnlyRows: rowCount}); record.result != expected || record.err != nil {
		t.Errorf("result %+v and error %v, expected %+v", record.result, record.err, expected)
	}
}

func TestUnescapedQuotesDoNotJoinRows(t *testing.T) {
	longCaption := strings.Repeat("x", maxRowBytes/8)
	for _, captions := range [][]string{
		{`"Night drive`, "plain", `Screen 27"`},
		{`"Heroes"`, `"Night drive`, `"Hi" she said`, `"`, `a 5" disk`},
		{"plain", `"Night drive`, "plain", "plain"},
		append([]string{longCaption, `"Night drive`}, slices.Repeat([]string{longCaption}, 9)...),
	} {
		for _, lineEnd := range []string{"\n", "\t1\r\n\r\n"} {
			text := "id\tcaption" + strings.Replace(lineEnd, "1", "view_count", 1)
			for index, caption := range captions {
				text += fmt.Sprint("v", index, "\t", caption, lineEnd)
			}
			record := importText(t, text, Options{})
			var actual []string
			for _, op := range record.ops {
				actual = append(actual, op.Set["caption"].(string))
			}
			if !slices.Equal(actual, captions) || record.err != nil || record.messages != nil {
				t.Errorf("captions = %.20q with the error %v and messages %q, expected %.20q", actual, record.err, record.messages, captions)
			}
		}
	}
}

func TestCellsWithTwoReadingsFollowTheFlagOrTheColumn(t *testing.T) {
	const quoted = "id,caption\nv1,\"a\nv2,b\nv3,c\"\n"
	for _, testCase := range []struct {
		text     string
		options  Options
		expected string // Set and Initial of each op.
	}{
		{quoted, Options{Quotes: QuotesEscaped}, "map[caption:a\nv2,b\nv3,c] map[];"},
		{quoted, Options{Quotes: QuotesLiteral}, `map[caption:"a] map[];map[caption:b] map[];map[caption:c"] map[];`},
		{"id\tcaption\nv1\t\"a\nb\"\nv2\t5\" disk\n", Options{}, "map[caption:a\nb] map[];map[caption:5\" disk] map[];"},
		{"id,topics\nv1,\"a,b\"\nv2,[x]\nv3,c|d", Options{}, "map[topics:[a,b]] map[];map[topics:[[x]]] map[];map[topics:[c d]] map[];"},
		{"id,topics\nv1,{a}\nv2,\"{b,c}\"", Options{}, "map[topics:[a]] map[];map[topics:[b c]] map[];"},
		{"id,view_count\nincremented,100", Options{}, "map[] map[view_count:100];"},
		{"id,view_count\nincremented,150", Options{Counters: CountersInitial}, "map[] map[view_count:150];"},
		{"id,view_count\nincremented,150", Options{Counters: CountersTotal}, "map[] map[view_count:100];"},
		{"id,view_count,caption\nincremented,150,a", Options{Counters: CountersTotal}, "map[caption:a view_count:150] map[];"},
		{"id,caption\nv1,a\n\ufeff\"ID\",Caption,\nv2,b,", Options{}, "map[caption:a] map[];map[caption:b] map[];"},
	} {
		record, actual := importText(t, testCase.text, testCase.options), ""
		for _, op := range record.ops {
			actual += fmt.Sprint(op.Set, op.Initial, ";")
		}
		if actual != testCase.expected || record.err != nil || record.messages != nil {
			t.Errorf("%q: ops = %q with the error %v and messages %q, expected %q", testCase.text, actual, record.err, record.messages, testCase.expected)
		}
	}
}

func TestRowsOfPurgedAndDeletedIDsAreNotImported(t *testing.T) {
	record := importText(t, "id,caption\nv1,a\npurged,b\ndeleted,c", Options{})
	if expected := (Result{ImportedRows: 1, IgnoredRows: 1, DeletedRows: 1}); record.result != expected || len(record.messages) != 2 {
		t.Errorf("result %+v and messages %q, expected %+v and two messages", record.result, record.messages, expected)
	}
}

func TestProposedTypeOfAColumn(t *testing.T) {
	for _, testCase := range [][]string{ // The expected type, the column and its values.
		{"timestamp", "created_utc", "1711375500", "911375500"},
		{"timestamp", "when", "1711375500000", "1611375500000"},
		{"timestamp", "postedAt", "1711375500000000", "1711375500000000000"},
		{"counter", "views", "1711375500", "1611375500"},
		{"counter", "watch_time", "1711375500", "12"},
		{"counter", "follows", "12", "7"},
		{"number", "year", "2024", "1999"},
		{"keyword", "author", "1234567890123456789", "1334567890123456789"},
		{"keywords", "x", "['cats', 'piano']", "['cats']"},
		{"keywords", "x", `["cats"]`, "[]"},
		{"keywords", "x", "{cats}", "{cats,piano}"},
		{"keywords", "x", "cats;piano", "cats"},
		{"keywords", "tags", "big cats, grand piano, live music", "cats"},
		{"keywords", "x", "a", "b", "c", "d", "e|f"},
		{"set", "follows", "c1|c2", "c3"},
		{"set", "blockedCreators", "[1, 2]", "[3]"},
		{"json", "x", `{"a": 1}`, `[[1]]`},
	} {
		text := "id\t" + testCase[1] + "\nv\t" + strings.Join(testCase[2:], "\nv\t")
		proposal, err := ProposeSchema(strings.NewReader(text), Options{})
		if actual := proposal.Fields[testCase[1]].Type; actual != testCase[0] {
			t.Errorf("%q: type = %q with the error %v, expected %s", testCase[1:], actual, err, testCase[0])
		}
	}
}

func TestProposalNamesMissingIDs(t *testing.T) {
	const withoutID = `{"video_id": "v1", "views": 1}` + "\n"
	if _, err := ProposeSchema(strings.NewReader(withoutID), Options{}); !strings.Contains(fmt.Sprint(err), "--id-column") {
		t.Errorf("no row has an id: error = %v, expected one that names --id-column", err)
	}
	var warning string
	_, err := ProposeSchema(strings.NewReader(withoutID+`{"id": "v2"}`), Options{OnWarning: func(message string) { warning = message }})
	if err != nil || !strings.Contains(warning, "1 of the first 2 rows") {
		t.Errorf("one row has no id: error = %v and warning = %q, expected only a warning", err, warning)
	}
}

func TestProposeSchema(t *testing.T) {
	const text = `id,Title,creatorId,zip,tags,View Count,rating,live,expires,published,notes,language
v1,猫,17,01234,a|b,"1,200",4,TRUE,2999-01-01,2024-03-25,one two three,en
v2,犬,18,12345,c,5,4.5,false,2999-01-01,01/02/2024,,de`
	proposal, err := ProposeSchema(strings.NewReader(text), Options{})
	var types []string
	for _, name := range slices.Sorted(maps.Keys(proposal.Fields)) {
		types = append(types, name+":"+proposal.Fields[name].Type)
	}
	const expected = "[Title:text View_Count:counter creatorId:keyword expires:timestamp language:keyword live:boolean notes:text " +
		"published:timestamp rating:number tags:keywords zip:keyword] map[default:{map[View_Count:1] published 24h <nil>}] <nil>"
	if actual := fmt.Sprint(types, proposal.RankProfiles, err); actual != expected {
		t.Errorf("proposal = %s, expected %s", actual, expected)
	}
}

// FuzzReadRows checks that every input ends, that lines ascend, and that every accepted row is an encodable op.
func FuzzReadRows(f *testing.F) {
	f.Add("Title\nid;caption;view_count;rating;created_at;extra;viewers\nv1;\"a\"\"\";1.200,0;1e3;25.03.2024 14:05;{};a|b\n")
	f.Add("id\ttopics\tis_live\rv1\t\"a\" b\tyes\r")
	f.Add(`{"id": 1, "topics": ["a", 2], "created_at": 1711375500, "extra": {"a": null}}`)
	f.Add("id\ttopics\tcaption\nv1\t['a', \"b\\x41\"]\t\"Night\n\nv2\t{a,\"b c\"}\t27\"\n")
	f.Fuzz(func(t *testing.T, text string) {
		options := Options{OnSkippedColumn: func(string) {}}
		file, err := options.open(strings.NewReader(text))
		if err != nil {
			return
		}
		mapper, err := newColumnMapper(testSchema.Fields, file.header, &options)
		for previousLine := 0; err == nil; {
			input, err := file.readRow()
			if err == io.EOF {
				return
			}
			err = errors.Join(err, mapper.bindColumns(input.cells))
			if err != nil || input.line <= previousLine {
				t.Fatalf("line %d after line %d: %v", input.line, previousLine, err)
			}
			previousLine = input.line
			if op, err := mapper.convertRow(input); err == nil {
				if _, err := json.Marshal(op); err != nil || op.ID == "" {
					t.Fatalf("line %d gave the op %+v: %v", input.line, op, err)
				}
			}
		}
	})
}
