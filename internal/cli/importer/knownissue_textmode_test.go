package importer

import (
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueAppendedTextModeRowKeepsItsQuotes(t *testing.T) {
	record := importText(t, "id\tcaption\r\nv1\ta\r\nv2\tb\r\nv3\t\"say \"\"hi\"\"\"\r\r\n", Options{})
	assertion.RequireNoError(t, record.err)
	var violation error
	if caption := record.ops[len(record.ops)-1].Set["caption"]; caption != `say "hi"` {
		violation = fmt.Errorf("caption = %q, expected it without its quoting", caption)
	}
	assertion.ExpectFailure(t, violation)
}
