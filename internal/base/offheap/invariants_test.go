//go:build invariants

package offheap

import (
	"runtime/debug"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func isReadable(word *uint64) (hasRead bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { hasRead = recover() == nil }()
	atomic.AddUint64(new(uint64), *word)
	return true
}

func TestFreedMemoryFaults(t *testing.T) {
	newBuffer := func(length int) (*uint64, func()) {
		buffer := NewBuffer[uint64](length)
		return &buffer.Items[length-1], buffer.Free
	}
	for name, allocateWord := range map[string]func() (word *uint64, free func()){
		"small buffer": func() (*uint64, func()) { return newBuffer(1) },
		"large buffer": func() (*uint64, func()) { return newBuffer(1 << 18) },
		"table": func() (*uint64, func()) {
			table := NewTable(1)
			table.Grow(1)
			return table.Word(0, 0), table.Free
		},
		"file": func() (*uint64, func()) {
			mapping, err := MapFile(t.TempDir(), 4096)
			assertion.RequireNoError(t, err)
			return (*uint64)(unsafe.Pointer(&mapping[0])), func() { Unmap(mapping) }
		},
	} {
		freed, free := allocateWord()
		free()
		live, free := allocateWord()
		if isReadable(freed) || !isReadable(live) {
			t.Errorf("%s: readable = %t when freed and %t when live, expected false and true", name, isReadable(freed), isReadable(live))
		}
		free()
	}
}
