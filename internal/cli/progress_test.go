package cli

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestProgressOfUnknownSizeIsNotRedrawnInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // It also fails if a goroutine remains.
		progress := newByteProgress(io.Discard, "export", unknownSize)
		progress.Write([]byte("line"))
		expected := progress.bar.String()
		time.Sleep(time.Second)
		if actual := progress.bar.String(); actual != expected {
			t.Errorf("bar = %q after 1 s without a write, expected %q", actual, expected)
		}
	})
}
