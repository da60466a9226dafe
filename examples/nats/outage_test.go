package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// outageProxy forwards connections to NATS. It refuses them while isDead is set, and delays NATS's bytes while isPaused is set.
type outageProxy struct {
	url              string
	isDead, isPaused atomic.Bool
	connectionCount  atomic.Int32
}

type pausableWriter struct {
	io.Writer
	isPaused *atomic.Bool
}

func (w pausableWriter) Write(data []byte) (int, error) {
	for w.isPaused.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return w.Writer.Write(data)
}

func startOutageProxy(t *testing.T, serverURL string) *outageProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assertion.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	proxy := &outageProxy{url: "nats://" + listener.Addr().String()}
	forward := func(incoming net.Conn) {
		defer incoming.Close()
		defer proxy.connectionCount.Add(1)
		if outgoing, err := net.Dial("tcp", strings.TrimPrefix(serverURL, "nats://")); err == nil {
			defer outgoing.Close()
			if !proxy.isDead.Load() {
				go func() { _, _ = io.Copy(pausableWriter{incoming, &proxy.isPaused}, outgoing) }()
				_, _ = io.Copy(outgoing, incoming)
			}
		}
	}
	go func() {
		for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
			go forward(incoming)
		}
	}()
	return proxy
}

func TestConsumerWaitsThroughOutagesOfNATS(t *testing.T) {
	pullExpiry = time.Second
	t.Cleanup(func() { pullExpiry = jetstream.DefaultExpires })
	serverURL, streams := startJetStream(t)
	proxy := startOutageProxy(t, serverURL)
	proxy.isDead.Store(true)
	ended := consumeInProcess(t, proxy.url, func(writer http.ResponseWriter) { fmt.Fprint(writer, `{"acknowledged": 1}`) })
	waitUntil := func(description string, condition func() bool) {
		t.Helper()
		assertion.WaitUntil(t, waitTimeout, description, func() bool {
			select {
			case <-ended:
				t.Fatalf("the consumer ended before %s", description)
			default:
			}
			return condition()
		})
	}
	for index, isFaulty := range []*atomic.Bool{&proxy.isDead, &proxy.isPaused} {
		endedCount := proxy.connectionCount.Load()
		isFaulty.Store(true)
		publishMessage(t, streams, validSignal)
		waitUntil("it has given up two connections", func() bool { return proxy.connectionCount.Load() >= endedCount+2 })
		isFaulty.Store(false)
		publishMessage(t, streams, "not JSON")
		waitUntil("it has consumed again", func() bool {
			stream, err := streams.Stream(t.Context(), "signals_rejected")
			return err == nil && stream.CachedInfo().State.Msgs > uint64(index)
		})
	}
}

func TestDeadLetterStreamHasTheReplicasOfItsSource(t *testing.T) {
	const serverCount = 3
	basePort, releasePorts, err := localcluster.PickFreePorts(serverCount)
	assertion.RequireNoError(t, err)
	t.Cleanup(releasePorts)
	var natsServer *server.Server
	for index := range serverCount {
		natsServer, err = server.NewServer(&server.Options{
			ServerName: fmt.Sprint("server", index), Host: "127.0.0.1", Port: server.RANDOM_PORT, JetStream: true, StoreDir: t.TempDir(), NoSigs: true,
			Cluster: server.ClusterOpts{Name: "test", Host: "127.0.0.1", Port: basePort + index},
			Routes:  server.RoutesFromStr(fmt.Sprint("nats://127.0.0.1:", basePort+(index+1)%serverCount)),
		})
		assertion.RequireNoError(t, err)
		natsServer.Start()
		t.Cleanup(natsServer.Shutdown)
	}
	connection, err := nats.Connect(natsServer.ClientURL(), nats.RetryOnFailedConnect(true))
	assertion.RequireNoError(t, err)
	t.Cleanup(connection.Close)
	streams, err := jetstream.New(connection, jetstream.WithDefaultTimeout(time.Second))
	assertion.RequireNoError(t, err)
	// An earlier version has created the dead-letter stream with one replica.
	for name, replicaCount := range map[string]int{"signals": serverCount, "signals_rejected": 1} {
		clustertest.WaitUntilNoError(t, func() error {
			_, err := streams.CreateStream(t.Context(), jetstream.StreamConfig{Name: name, Replicas: replicaCount})
			return err
		})
	}
	consumeInProcess(t, natsServer.ClientURL(), nil)
	for range 2 {
		clustertest.WaitUntilNoError(t, func() error {
			_, err := streams.Publish(t.Context(), "signals", []byte("not JSON"))
			return err
		})
		waitForDeadLetter(t, streams, 1)
		clustertest.WaitUntilNoError(t, func() error {
			stream, err := streams.Stream(t.Context(), "signals_rejected")
			if err == nil && stream.CachedInfo().Config.Replicas != serverCount {
				t.Fatalf("the dead-letter stream has %d replicas, expected %d", stream.CachedInfo().Config.Replicas, serverCount)
			}
			return err
		})
		_ = streams.DeleteStream(t.Context(), "signals_rejected") // A timeout leaves the deletion in progress.
	}
}
