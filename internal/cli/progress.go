package cli

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/cli/display"
	"github.com/schollz/progressbar/v3"
)

// byteProgress shows the bytes transferred on a terminal, and prints messages above the bar.
type byteProgress struct {
	mutex  sync.Mutex // Keeps the bar from being redrawn between clearing it and printing a line.
	output io.Writer
	bar    *progressbar.ProgressBar
}

const unknownSize = -1

func getFileSize(input io.Reader) int64 {
	if file, isFile := input.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			return info.Size()
		}
	}
	return unknownSize
}

func newByteProgress(output io.Writer, description string, size int64) *byteProgress {
	barOutput := io.Discard
	if display.IsTerminal(output) {
		barOutput = output
	}
	return &byteProgress{output: output, bar: progressbar.NewOptions64(size,
		progressbar.OptionSetWriter(barOutput), progressbar.OptionSetDescription(description), progressbar.OptionShowBytes(true),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish(),
		progressbar.OptionSetSpinnerChangeInterval(0), // With an interval, a goroutine would redraw the bar without mutex.
	)}
}

// Write counts bytes. An error of the bar, as for a file that grows, does not concern the transfer.
func (p *byteProgress) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bar.Add(len(data))
	return len(data), nil
}

func (p *byteProgress) printLine(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bar.Clear()
	fmt.Fprintf(p.output, format+"\n", arguments...)
}
