package backup

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestOneBackupAtATimeWritesToADirectory(t *testing.T) {
	checkBackupsExcludeEachOther(t, t.TempDir())
}

func openTestLocation(t *testing.T, path string) location {
	opened, err := openLocation(t.Context(), &Options{Location: path, Timeout: time.Minute})
	assertion.RequireNoError(t, err)
	return opened
}

func checkBackupsExcludeEachOther(t *testing.T, path string) {
	first, second := openTestLocation(t, path), openTestLocation(t, path)
	unlock, err := lockIncomplete(t.Context(), first)
	assertion.RequireNoError(t, err)
	_, err = lockIncomplete(t.Context(), second)
	expectError(t, err, "another backup is writing")
	unlock(false)
	unlock, err = lockIncomplete(t.Context(), second)
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, writeManifest(t.Context(), second, &Manifest{}))
	unlock(true)
	_, err = lockIncomplete(t.Context(), first)
	expectError(t, err, "already holds a backup")
}

func TestSilentReplicaIsTriedLast(t *testing.T) {
	replicas := []storageNode{{id: "a", isSilent: new(atomic.Bool)}, {id: "b", isSilent: new(atomic.Bool)}}
	replicas[0].isSilent.Store(true)
	if sources := (&cluster{replicas: [][]storageNode{replicas}}).listSources(0); len(sources) != 2 || sources[0].id != "b" {
		t.Errorf("sources = %v, expected b and then a", sources)
	}
}
