package storagenode

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication"
)

// The directories of a testCluster have no owner files, like those of versions 0.1.0 and 0.2.0.
func TestUnmarkedLogOfAnEarlierClusterIsRefused(t *testing.T) {
	var options Options
	var logPaths []string
	for range 2 {
		c := startTestCluster(t, 2)
		c.write(0, [][]byte{c.newIncrement(0, operation.Change{Kind: operation.KindSet, Field: 1})})
		options, logPaths = c.nodes[0].options, append(logPaths, filepath.Join(c.getDirectory(0), "log"))
		c.stopNode(0)
	}
	openStorage := func() error {
		node := &Node{options: options}
		if err := node.openStorage(options.Meta.Current()); err != nil {
			return err
		}
		return node.storage.Close()
	}
	assertion.RequireNoError(t, openStorage())
	assertion.RequireNoError(t, errors.Join(os.RemoveAll(logPaths[1]), openStorage()))
	assertion.RequireNoError(t, errors.Join(os.RemoveAll(logPaths[1]), os.Rename(logPaths[0], logPaths[1])))
	if err := openStorage(); !errors.Is(err, replication.ErrLogOfAnotherNode) {
		t.Errorf("openStorage with the log of another cluster = %v, expected %v", err, replication.ErrLogOfAnotherNode)
	}
}
