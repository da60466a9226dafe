package backup

import (
	"sync/atomic"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestOneBackupAtATimeWritesToADirectory(t *testing.T) {
	directory := t.TempDir()
	lock, err := lockDirectory(directory)
	assertion.RequireNoError(t, err)
	_, err = lockDirectory(directory)
	expectError(t, err, "another backup is writing")
	assertion.RequireNoError(t, lock.Close())
	lock, err = lockDirectory(directory)
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, writeManifest(directory, &Manifest{}))
	assertion.RequireNoError(t, lock.Close())
	_, err = lockDirectory(directory)
	expectError(t, err, "already holds a backup")
}

func TestSilentReplicaIsTriedLast(t *testing.T) {
	replicas := []storageNode{{id: "a", isSilent: new(atomic.Bool)}, {id: "b", isSilent: new(atomic.Bool)}}
	replicas[0].isSilent.Store(true)
	if sources := (&cluster{replicas: [][]storageNode{replicas}}).listSources(0); len(sources) != 2 || sources[0].id != "b" {
		t.Errorf("sources = %v, expected b and then a", sources)
	}
}
