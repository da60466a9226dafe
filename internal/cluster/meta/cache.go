package meta

import (
	"cmp"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/durable"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const (
	stateFileName      = "state"
	maxQueuedRefreshes = 64
)

// CacheOptions configures a Cache.
type CacheOptions struct {
	// Directory holds the node's metadata files. It is created if necessary.
	Directory string
	// InitialNodes is the topology in the node's configuration. It tells a node with an empty
	// disk whom to ask, and is the layout of a new cluster. It is never assumed to be current.
	InitialNodes []shardmap.Node
	// Seeds are further nodes to ask, because all of InitialNodes may have been replaced.
	Seeds []shardmap.Node
	// ClusterID is that of the node's other files, or "". The Cache installs no State with another.
	ClusterID string
	// DeploymentID is the random id of the node's generated configuration, or "".
	DeploymentID string
	// IsSavingOptional lets the Cache publish a State that it cannot save. A storage node must not set it, because it reports the map as stored.
	IsSavingOptional bool
	Logger           *slog.Logger
}

// encodedState is a State together with its encoding.
type encodedState struct {
	*State
	data []byte
}

// Cache holds the newest committed State that this node has seen. It is safe for concurrent use.
type Cache struct {
	publisher      // Publishes a State once it is on disk, unless CacheOptions.IsSavingOptional is set.
	received       publisher
	options        CacheOptions
	catalogAtStart *schema.Catalog
	// Invariant: current.Version <= durable.Version; they differ only while subscribers run.
	durable         atomic.Pointer[encodedState]
	refreshRequests chan shardmap.NodeID
	refreshSources  sync.Map                      // The nodes with a queued or running refresh.
	newerCaller     atomic.Pointer[shardmap.Node] // The last node whose poll showed a newer State.
	identity        atomic.Pointer[transport.Identity]
	confirmed       chan struct{} // Closed once identity is confirmed.
	// isProvisional is set while a router follows, without saving it, a first State whose sender may be unconfirmed.
	isProvisional     atomic.Bool
	isUnconfirmedCopy atomic.Bool
	// hasOtherDeployment is set while the cluster id has never been confirmed under CacheOptions.DeploymentID.
	hasOtherDeployment atomic.Bool

	mutex     sync.Mutex  // Serializes installations and changes of identity, and guards the fields below.
	isUnsaved atomic.Bool // The file is older than durable. It may be read without the mutex.
}

// OpenCache loads the State on disk, if there is one. Start makes the Cache follow the voters.
func OpenCache(options CacheOptions) (*Cache, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if err := durable.CreateDirectory(vfs.Default, options.Directory); err != nil {
		return nil, fmt.Errorf("create metadata directory: %w", err)
	}
	cache := &Cache{options: options, refreshRequests: make(chan shardmap.NodeID, maxQueuedRefreshes)}
	cache.durable.Store(&encodedState{})
	cache.known, cache.received.known, cache.confirmed = make(chan struct{}), make(chan struct{}), make(chan struct{})
	cache.identity.Store(newUnconfirmedIdentity(options.ClusterID))
	path := cache.getPath(stateFileName)
	data, err := readFile(path, options.Logger)
	if err != nil {
		return nil, err
	}
	if data != nil {
		state, err := decodeState(data)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		cache.identity.Store(newUnconfirmedIdentity(cmp.Or(state.Catalog.ComputeClusterID(), options.ClusterID)))
		cache.publish(&encodedState{state, data})
		if isCopiedFile(path) || cache.hasChangedMarker() {
			cache.isUnconfirmedCopy.Store(true)
			options.Logger.Info("the shard map is restored from a copy; a storage node refuses writes until another node confirms it", "path", path)
		} else {
			cache.catalogAtStart = state.Catalog
		}
	}
	if !cache.IsUnconfirmedCopy() {
		cache.resetMarker()
	}
	return cache, cache.loadDeploymentID()
}

// GetCatalogAtStart returns the catalog that OpenCache loaded, or nil if the file was absent or restored from a copy.
func (c *Cache) GetCatalogAtStart() *schema.Catalog { return c.catalogAtStart }

// Refresh fetches the State of a node that has shown a newer catalog version or map epoch.
// It does not block, and drops the request if one to the same node is in progress.
func (c *Cache) Refresh(from shardmap.NodeID) {
	if _, isInProgress := c.refreshSources.LoadOrStore(from, nil); isInProgress {
		return
	}
	select {
	case c.refreshRequests <- from:
	default:
		c.refreshSources.Delete(from)
	}
}

// ResolveNode finds a node in the newest map, or else in a poll or in the configuration.
func (c *Cache) ResolveNode(id shardmap.NodeID) (shardmap.Node, bool) {
	if state := c.durable.Load().State; state != nil {
		if node, found := state.Map.FindNode(id); found {
			return node, true
		}
	}
	if caller := c.newerCaller.Load(); caller != nil && caller.ID == id {
		return *caller, true
	}
	configured := c.listConfiguredNodes()
	index := slices.IndexFunc(configured, func(node shardmap.Node) bool { return node.ID == id })
	if index < 0 {
		return shardmap.Node{}, false
	}
	return configured[index], true
}

// Install saves and publishes a committed State, unless the Cache holds that version or a newer one.
func (c *Cache) Install(state *State) error {
	data, err := state.encode()
	if err != nil {
		return err
	}
	return c.installEncoded(&encodedState{state, data})
}

// installEncoded saves the encoding as received, so fields of a newer release survive.
func (c *Cache) installEncoded(state *encodedState) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state.Version <= c.Current().getVersion() {
		return nil
	}
	if err := c.checkClusterID(state.State); err != nil {
		return err
	}
	if c.isProvisional.Load() || c.identity.Load().AcceptsUndisputed && state.Catalog.ComputeClusterID() != "" {
		c.isProvisional.Store(true)
		c.isUnsaved.Store(true)
		c.publish(state)
		return nil
	}
	err := c.saveState(state.data)
	if err != nil && !c.options.IsSavingOptional {
		c.received.publishIfNewer(state.State)
		return err
	}
	if err != nil {
		c.options.Logger.Error("cannot save metadata; using it from memory", "version", state.Version, "error", err)
	}
	c.isUnsaved.Store(err != nil)
	c.publish(state)
	return nil
}

// retrySave saves a State that was published from memory.
func (c *Cache) retrySave() {
	if c.isUnsaved.Load() && !c.isProvisional.Load() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isUnsaved.Store(c.saveState(c.durable.Load().data) != nil)
	}
}

func (c *Cache) publish(state *encodedState) {
	c.updateIdentity(state.State)
	c.durable.Store(state)
	c.received.publishIfNewer(state.State)
	c.publishIfNewer(state.State)
}

func (c *Cache) getPath(fileName string) string { return filepath.Join(c.options.Directory, fileName) }

// listNodes returns the nodes of the newest map, or else those of the initial topology.
func (c *Cache) listNodes() []shardmap.Node {
	if state := c.durable.Load().State; state != nil {
		return state.Map.Nodes
	}
	return c.options.InitialNodes
}

func (c *Cache) listConfiguredNodes() []shardmap.Node {
	return slices.Concat(c.options.Seeds, c.options.InitialNodes)
}

func (c *Cache) listVoters() []shardmap.NodeID { return selectVoters(c.listNodes()) }

// selectVoters returns the sorted ids of the nodes that have the meta role.
func selectVoters(nodes []shardmap.Node) (voters []shardmap.NodeID) {
	for _, node := range nodes {
		if node.HasRole(shardmap.RoleMeta) {
			voters = append(voters, node.ID)
		}
	}
	slices.Sort(voters)
	return voters
}
