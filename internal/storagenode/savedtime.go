package storagenode

import (
	"encoding/json"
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

// savedTime is the content of the file savedTimeFileName.
type savedTime struct {
	Time    time.Time `json:"time"`
	LeadEnd time.Time `json:"lead_end,omitzero"`
}

func (n *Node) getTimeToSave(now time.Duration) savedTime {
	return savedTime{n.machine.GetTimeToSave(now).UTC(), n.machine.GetLeadEnd(now).UTC()}
}

func (n *Node) getSavedTimePath() string {
	return filepath.Join(n.options.Directory, savedTimeFileName)
}

// loadSavedTime leaves the Machine with the times of its log if the file is absent or damaged.
func (n *Node) loadSavedTime() {
	var saved savedTime
	text, err := os.ReadFile(n.getSavedTimePath())
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err == nil {
		n.machine.RecoverSavedTime(saved.Time)
		n.machine.RecoverLeadEnd(saved.LeadEnd)
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.options.Logger.Warn("ignored the saved cluster time", "path", n.getSavedTimePath(), "error", err)
	}
}

// runTimeSaves saves the cluster's time once it is confirmed, then every savedTimeInterval, and whenever a lead begins.
func (n *Node) runTimeSaves() {
	var previous savedTime
	for savedAt := time.Now(); concurrency.Sleep(n.ctx, time.Second/2); {
		var saved savedTime
		n.update(func(now time.Duration) { saved = n.getTimeToSave(now) })
		if previous.Time.IsZero() || previous.LeadEnd.IsZero() != saved.LeadEnd.IsZero() || time.Since(savedAt) >= savedTimeInterval {
			n.saveTime(saved)
			previous, savedAt = saved, time.Now()
		}
	}
}

// saveTime does nothing for the zero time.
func (n *Node) saveTime(saved savedTime) {
	if saved.Time.IsZero() {
		return
	}
	text, err := json.Marshal(saved)
	if err == nil {
		err = durable.WriteFile(n.getSavedTimePath(), text, 0o600)
	}
	if err != nil {
		n.options.Logger.Warn("cannot save the cluster time", "error", err)
	}
}
