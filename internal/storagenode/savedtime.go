package storagenode

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/durable"
)

const (
	savedTimeFileName = "time"
	savedTimeInterval = 10 * time.Second
)

func (n *Node) getSavedTimePath() string {
	return filepath.Join(n.options.Directory, savedTimeFileName)
}

// loadSavedTime leaves the Machine with the times of its log if the file is absent or damaged.
func (n *Node) loadSavedTime() {
	var saved time.Time
	text, err := os.ReadFile(n.getSavedTimePath())
	if err == nil {
		err = saved.UnmarshalText(text)
	}
	if err == nil {
		n.machine.RecoverSavedTime(saved)
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.options.Logger.Warn("ignored the saved cluster time", "path", n.getSavedTimePath(), "error", err)
	}
}

// runTimeSaves saves the cluster's time once it is confirmed, and then every savedTimeInterval.
func (n *Node) runTimeSaves() {
	for delay := time.Second / 2; concurrency.Sleep(n.ctx, delay); {
		var saved time.Time
		n.update(func(now time.Duration) { saved = n.machine.GetTimeToSave(now) })
		if !saved.IsZero() {
			delay = savedTimeInterval
		}
		n.saveTime(saved)
	}
}

// saveTime does nothing for the zero time.
func (n *Node) saveTime(saved time.Time) {
	if saved.IsZero() {
		return
	}
	if err := durable.WriteFile(n.getSavedTimePath(), saved.UTC().AppendFormat(nil, time.RFC3339Nano), 0o600); err != nil {
		n.options.Logger.Warn("cannot save the cluster time", "error", err)
	}
}
