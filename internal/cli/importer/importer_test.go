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
func (r *importRecord) serveRequest(writer http.ResponseWriter, request *http.Request) {
	var batch api.WriteRequest
	if json.NewDecoder(request.Body).Decode(&batch) != nil {
		json.NewEncoder(writer).Encode(testSchema)
		return
	}
	for index, op := range batch.Ops {
		if code := map[string]api.Code{"invalid": api.CodeInvalidValue, "forbidden": api.CodeForbidden}[op.ID]; code != "" {
			writer.WriteHeader(code.HTTPStatus())
			json.NewEncoder(writer).Encode(api.WriteResponse{Error: &api.Error{Code: code}, Failures: []api.WriteFailure{{Index: index, Code: code}}})
			return
		}
	}
	r.ops = append(r.ops, batch.Ops...)
	json.NewEncoder(writer).Encode(api.WriteResponse{Acknowledged: len(batch.Ops)})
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
		"id,caption\nv1,\" a,\"\"b\r\nc \"\n":  " a,\"b\nc ",
	} {
		if record := importText(t, text, Options{}); len(record.ops) != 1 || record.ops[0].Set["caption"] != expected {
			t.Errorf("%q: %+v, expected the caption %q", text, *record, expected)
		}
	}
}

func TestEachRefusedRowAndSkippedColumnIsNamed(t *testing.T) {
	const csvStart, jsonStart = "id,caption,view_count\nv1,\"a\nb\",1\n", `{"id": 1, "caption": "a"}` + "\n"
	for text, expected := range map[string]string{
		csvStart + "v2,b,many":                               `line 4: column "view_count" is "many"`,
		csvStart + ",b,1":                                    `line 4: the id column "id" is empty`,
		csvStart + "v2,b":                                    "cell count of 2; the header has 3",
		csvStart + "v2,b,c,1":                                "cell count of 4; the header has 3",
		csvStart + "v2,\"b,1\nv3,c,1\n":                      "line 4: a quote is not closed, so all rows up to line 5",
		csvStart + "Total,,1":                                "totals row",
		csvStart + "invalid,b,1":                             "line 4: invalid_value",
		"id,caption,notes\nv1,a,b":                           "skipped notes",
		"id,Caption,caption\nv1,a,b":                         "skipped Caption",
		jsonStart + `{"id": "v2", "caption": "b"`:            "is not one JSON object",
		jsonStart + `{"id": "v2", "caption": "b"} {}`:        "follows the object",
		jsonStart + `{"id": ["v2"], "caption": "b"}`:         `line 2: column "id"`,
		jsonStart + `{"id": "v2", "topics": [["a"]]}`:        "expected an array of strings",
		jsonStart + `{"id": "v2", "rating": 1, "Rating": 2}`: `both match the field "rating"`,
		jsonStart + `{"id": "v2", "viewers": []}`:            "no value for any field",
	} {
		record := importText(t, text, Options{})
		if record.err != nil || len(record.ops) != 1 || len(record.messages) != 1 || !strings.Contains(record.messages[0], expected) {
			t.Errorf("%q: %+v, expected one op and the message %q", text, *record, expected)
		}
	}
}

func TestUnusableFileGivesAnErrorThatNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		" \n":                        "empty",
		"video_id,caption\nv1,a|b|c": `["video_id" "caption"]; name one with --id-column`,
		"id,notes\nv1,a":             "no column matches a field",
		"id,caption,caption\nv1,a,b": "both match",
		"[\n{\"id\": \"v1\"}]":       "JSON array",
		"PK\x03\x04":                 "spreadsheet",
		"id,caption\nforbidden,a":    "line 2: write videos",
		"id,caption\nv1,\"" + strings.Repeat("x\n", maxRowBytes): "closing quote",
		"{" + strings.Repeat(" ", maxRowBytes):                   "line 1: a row exceeds",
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
		"published:timestamp rating:number tags:keywords zip:keyword] map[default:{map[View_Count:1] published 24h}] <nil>"
	if actual := fmt.Sprint(types, proposal.RankProfiles, err); actual != expected {
		t.Errorf("proposal = %s, expected %s", actual, expected)
	}
}

// FuzzReadRows checks that every input ends, that lines ascend, and that every accepted row is an encodable op.
func FuzzReadRows(f *testing.F) {
	f.Add("Title\nid;caption;view_count;rating;created_at;extra;viewers\nv1;\"a\"\"\";1.200,0;1e3;25.03.2024 14:05;{};a|b\n")
	f.Add("id\ttopics\tis_live\rv1\t\"a\" b\tyes\r")
	f.Add(`{"id": 1, "topics": ["a", 2], "created_at": 1711375500, "extra": {"a": null}}`)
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
			if err = errors.Join(err, mapper.bindColumns(input.cells)); err != nil || input.line <= previousLine {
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
