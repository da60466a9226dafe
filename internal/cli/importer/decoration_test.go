package importer

import (
	"fmt"
	"strings"
	"testing"
)

func TestDecorationRowIsNoEntity(t *testing.T) {
	for _, testCase := range [][3]string{ // The file, its imported ids and the cause of its refusal.
		{"id,caption\nv1,a\n'id','caption'\nv2,b\n", "v1 v2", "repeated header"},
		{"id,caption\nv1,a\n#id,caption\n", "v1", "repeated header"},
		{"id,caption\nv1,a\nid,caption*\n", "v1", "repeated header"},
		{"| id | caption |\n|:--|---:|\n| v1 | a |\n", "v1", ""},
		{"id|caption\n-|-\nv1|a\n\nid|caption\n---|---\nv2|---\n", "v1 v2", ""},
		{"id|caption\n\"--\"|\"-\"\nv1|a\n", "-- v1", ""},
		{"id,caption\n--,-------\nv1,a\n", "v1", "separator"},
		{"id|caption\nv1|a\n===|===\n", "v1", "separator"},
		{"id,caption\n# exported today, by a job\nv1,a\n", "v1", "comment"},
		{"caption,id\na,v1\n// see below,later\n", "v1", "comment"},
		{"id,caption\n#cats,a\n\"# 1\",b\n\"--\",--\n-,-\n", "#cats # 1 -- -", ""},
	} {
		record := importText(t, testCase[0], Options{})
		var ids []string
		for _, op := range record.ops {
			ids = append(ids, op.ID)
		}
		if strings.Join(ids, " ") != testCase[1] || record.err != nil || (record.result.RefusedRows == 0) != (testCase[2] == "") || !strings.Contains(fmt.Sprint(record.messages), testCase[2]) {
			t.Errorf("%q: ids %q, messages %q and error %v, expected %q", testCase[0], ids, record.messages, record.err, testCase[1:])
		}
	}
}

func TestLineEndsOfTextModeAreReversed(t *testing.T) {
	checkImportedValue(t, "id,caption\r\nv1,\"a\r\nb\"\r\nv2,x\r\r\n", Options{}, "caption", "a\r\nb")
	checkImportedValue(t, "Title\r\n\"id\",\"caption\"\r\r\nv1,\"a\r\nb\"\r\r\n", Options{}, "caption", "a\nb")
	checkImportedValue(t, "id\tcaption\r\nv1\t\"say \"\"hi\"\"\"\r\r\n", Options{}, "caption", "say \"hi\"")
	for _, caption := range []string{"a", "a, b", "a\nb", "a\r\nb\rc"} {
		text := "id,caption\r\n" + strings.Repeat("v0,\"a, b\"\r\n", 1000) + "v1,\"" + caption + "\"\r\n"
		record := importText(t, strings.ReplaceAll(text, "\n", "\r\n"), Options{})
		if record.result != (Result{ImportedRows: 1001}) || record.ops[len(record.ops)-1].Set["caption"] != caption {
			t.Errorf("result %+v and error %v, expected 1001 rows that end with the caption %q", record.result, record.err, caption)
		}
	}
}

func TestJSONArrayMayStartWithASpace(t *testing.T) {
	checkImportedValue(t, formatColumn("topics", "", `[ "\ud83d\ude00", "a\/b" ]`), Options{}, "topics", `["😀" "a/b"]`)
}

func TestLiteralQuotesMakeEveryLineARow(t *testing.T) {
	checkImportedValue(t, "caption,id\n# 1 hit,v1\n", Options{Quotes: QuotesLiteral}, "caption", "# 1 hit")
}

func TestTextModeIsReversedForEachRow(t *testing.T) {
	for _, delimiter := range []string{",", "\t"} {
		for _, lineEnd := range []string{"\r\n", "\r\r\n"} {
			text := "id,caption\r\nv1,\"say \"\"hi\"\"\"\r\r\nv2,\"a\r\nb\"\r\r\nv3,\"a\r\nb\"\r\nv4\r\r\n" + strings.Repeat("v5,c"+lineEnd, 10)
			record := importText(t, strings.ReplaceAll(text, ",", delimiter), Options{})
			if len(record.ops) != 13 || len(record.messages) != 1 || !strings.HasPrefix(record.messages[0], "line 7:") {
				t.Fatalf("%q: %d ops and the messages %q, expected 13 and a refusal of line 7", delimiter+lineEnd, len(record.ops), record.messages)
			}
			expected := map[string]string{"v1": `say "hi"`, "v2": "a\nb", "v3": "a\r\nb", "v5": "c"}
			for _, op := range record.ops {
				if op.Set["caption"] != expected[op.ID] {
					t.Errorf("%q: caption of %s = %q, expected %q", delimiter+lineEnd, op.ID, op.Set["caption"], expected[op.ID])
				}
			}
		}
	}
}
