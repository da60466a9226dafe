package backup

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/client"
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

func TestHungReplicaDoesNotCostTheTimeoutOfAChunk(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0") // The kernel accepts connections, as for a paused process.
	assertion.RequireNoError(t, err)
	defer listener.Close()
	connection, err := client.New(client.Options{URLs: []string{"http://" + listener.Addr().String()}, RequestTimeout: chunkTimeout})
	assertion.RequireNoError(t, err)
	defer connection.Close()
	node := storageNode{id: "a", client: connection, isSilent: new(atomic.Bool)}
	node.isSilent.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), chunkTimeout/3)
	defer cancel()
	if err := downloadShard(ctx, &Options{}, node, 0, io.Discard); !isRetryable(err) || ctx.Err() != nil {
		t.Errorf("the error is %v and that of the context %v, expected a retryable error before the context ends", err, ctx.Err())
	}
}
