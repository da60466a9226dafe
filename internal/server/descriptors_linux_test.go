package server_test

import (
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func TestIdleConnectionsLeaveDescriptorsForFiles(t *testing.T) {
	t.Parallel()
	const descriptorLimit, connectionCount = 256, 300
	cluster := startLimitedCluster(t, api.Schema{Fields: map[string]api.Field{"body": {Type: "json"}}})
	router := clustertest.NewClient(t, cluster, "a")
	writeMegabyte := func() {
		assertion.RequireNoError(t, router.Write(t.Context(), api.Op{Collection: "items", ID: "i", Set: map[string]any{"body": strings.Repeat("x", 1_000_000)}}))
	}
	writeMegabyte()
	for _, node := range cluster.Nodes() {
		if !strings.HasPrefix(string(node.ID), "a-") {
			continue
		}
		assertion.RequireNoError(t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
		for _, address := range []string{strings.TrimPrefix(node.URL, "http://"), node.Address} {
			var last net.Conn
			for range connectionCount {
				connection, err := net.Dial("tcp", address)
				assertion.RequireNoError(t, err)
				defer connection.Close()
				last = connection
			}
			assertion.RequireNoError(t, last.SetReadDeadline(time.Now().Add(30*time.Second)))
			if _, err := last.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("connection %d to %s of %s: read returned %v, expected it to be closed", connectionCount, address, node.ID, err)
			}
		}
		process, err := procfs.NewProc(node.PID)
		assertion.RequireNoError(t, err)
		if count, err := process.FileDescriptorsLen(); err != nil || count > descriptorLimit-16 {
			t.Errorf("%s has %d of %d descriptors open (%v), expected a reserve", node.ID, count, descriptorLimit, err)
		}
	}
	for range 40 { // More than a segment of the log.
		writeMegabyte()
	}
	for _, node := range cluster.Nodes() {
		if node.State != localcluster.StateRunning {
			t.Errorf("%s is %s, expected it to run", node.ID, node.State)
		}
	}
}
