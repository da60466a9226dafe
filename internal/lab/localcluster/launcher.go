package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/gofrs/flock"

	"github.com/feeddb/feeddb/internal/rpc/fault"
	"github.com/feeddb/feeddb/internal/server/config"
)

// launcher is the parent of every node process, and the only writer of cluster.json.
type launcher struct {
	options   Options
	directory directory
	lock      *flock.Flock
	control   *controlServer
	stopOnce  sync.Once
	stopped   chan struct{}

	mutex      sync.Mutex
	layout     *layout
	members    []*member
	isReady    bool // cluster.json exists.
	isStopping bool // No further process may start.
}

// Start launches a cluster on the data already in options.Directory, and returns once every region gives
// complete answers. ctx limits only that wait. The nodes run until Stop, or until this process ends.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	l, err := newLauncher(options)
	if err != nil {
		return nil, err
	}
	cluster, err := l.launchCluster(ctx)
	if err != nil {
		l.stop()
		return nil, err
	}
	return cluster, nil
}

func newLauncher(options Options) (*launcher, error) {
	if err := options.setDefaults(); err != nil {
		return nil, err
	}
	l := &launcher{options: options, directory: directory(options.Directory), stopped: make(chan struct{})}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, err
	}
	l.lock = flock.New(l.directory.joinPath(lockFileName))
	isLocked, err := l.lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", l.lock.Path(), err)
	}
	if !isLocked {
		return nil, fmt.Errorf("%s is in use: a local cluster is already running there ('feeddb local stop --dir %[1]s' stops it)", options.Directory)
	}
	return l, nil
}

func (l *launcher) launchCluster(ctx context.Context) (*Cluster, error) {
	if err := l.removeRuntimeFiles(); err != nil {
		return nil, err
	}
	topology, err := l.planTopology()
	if err != nil {
		return nil, err
	}
	if err := l.prepareDirectory(topology); err != nil {
		return nil, err
	}
	for _, node := range append(topology.Nodes, l.layout.AddedNodes...) {
		if err := errors.Join(ctx.Err(), l.addMember(node)); err != nil {
			return nil, err
		}
	}
	l.control, err = startControlServer(l)
	if err != nil {
		return nil, err
	}
	cluster, err := Attach(l.options.Directory)
	if err != nil {
		return nil, err
	}
	cluster.launcher = l
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isReady = true
	return cluster, l.publishNodesLocked()
}

func (l *launcher) removeRuntimeFiles() error {
	return errors.Join(os.RemoveAll(l.directory.joinPath(clusterFileName)), os.RemoveAll(l.directory.joinPath(controlFileName)))
}

func (l *launcher) planTopology() (topology config.Topology, err error) {
	l.layout, err = loadLayout(&l.options)
	if err != nil {
		return topology, err
	}
	portCount := portsPerNode * l.layout.countInitialNodes()
	if l.options.AnyPorts {
		l.options.BasePort, err = l.pickPorts(portCount)
	} else {
		err = checkPorts(l.options.BasePort, portCount)
	}
	return l.layout.buildTopology(l.options.BasePort, l.options.TLS), err
}

// pickPorts reserves count ports until the launcher has stopped.
func (l *launcher) pickPorts(count int) (first int, err error) {
	first, release, err := PickFreePorts(count)
	go func() {
		<-l.stopped
		release()
	}()
	return first, err
}

// prepareDirectory writes the files that nodes read. The faults of an earlier run are dropped.
func (l *launcher) prepareDirectory(topology config.Topology) error {
	if l.options.TLS {
		if err := l.directory.getIssuer().CreateSecrets(topology.Cluster); err != nil {
			return err
		}
	}
	faultDirectory := l.directory.joinPath(faultDirectoryName)
	return errors.Join(
		os.MkdirAll(l.directory.joinPath(logDirectoryName), 0o700),
		config.WriteTopology(l.directory.joinPath(topologyFileName), topology),
		l.directory.writeJSON(layoutFileName, l.layout),
		fault.Update(faultDirectory, func(state *fault.State) { *state = fault.State{RoundTrips: listRoundTrips(l.options.Network)} }))
}

// stopNodes ends every process and releases the directory. Concurrent calls all wait for that.
func (l *launcher) stopNodes() {
	l.stopOnce.Do(func() {
		var shutdowns sync.WaitGroup
		l.mutex.Lock()
		l.isStopping = true
		for _, member := range l.members {
			shutdowns.Go(member.process.shutDown)
		}
		l.mutex.Unlock()
		shutdowns.Wait()
		err := errors.Join(l.publishNodes(), os.RemoveAll(l.directory.joinPath(controlFileName)), l.lock.Close())
		if err != nil {
			l.options.Logger.Warn("releasing the cluster's directory failed", "error", err)
		}
		close(l.stopped)
	})
}

func (l *launcher) stop() {
	l.stopNodes()
	if l.control != nil {
		l.control.close()
	}
}
