package admission

import (
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/operation"
)

func TestRefusalExtendsToTheOpsThatAResendCouldUndo(t *testing.T) {
	newChange := func(id string, kind operation.Kind) operation.Op {
		return operation.Op{ID: []byte(id), Changes: []operation.Change{{Kind: kind}}}
	}
	var order refusalOrder
	for index, testCase := range []struct {
		op             operation.Op
		code, expected api.Code
	}{
		{newChange("a", operation.KindAdd), api.CodeMemoryFull, api.CodeMemoryFull},
		{newChange("a", operation.KindRemove), "", api.CodeMemoryFull},
		{newChange("a", operation.KindIncrement), "", ""},
		{operation.Op{ID: []byte("a"), Lifecycle: operation.LifecycleDelete}, "", ""},
		{operation.Op{ID: []byte("a"), Lifecycle: operation.LifecycleRestore}, api.CodeDiskFull, api.CodeDiskFull},
		{operation.Op{ID: []byte("a"), Lifecycle: operation.LifecycleDelete}, "", api.CodeDiskFull},
		{operation.Op{ID: []byte("a"), Lifecycle: operation.LifecyclePurge}, "", ""},
		{newChange("b", operation.KindAdd), api.CodeLimitExceeded, api.CodeLimitExceeded},
		{newChange("b", operation.KindRemove), "", ""},
		{newChange("b", operation.KindSetCounter), api.CodeMemoryFull, api.CodeMemoryFull},
		{newChange("b", operation.KindIncrement), "", api.CodeMemoryFull},
	} {
		if actual := order.recordOp(testCase.op.AppendTo(nil), testCase.code); actual != testCase.expected {
			t.Errorf("op %d: code = %q, expected %q", index, actual, testCase.expected)
		}
	}
}
