package meta

import (
	"fmt"

	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// NewTransport returns a transport that refuses the nodes of other clusters, and those that cannot read the catalog's op format.
func (c *Cache) NewTransport(options transport.Options) (*transport.Transport, error) {
	identity := *c.identity.Load()
	isStateless := !options.Self.ServesReads() && !hasPersistentDisk(options.Self)
	identity.AcceptsUndisputed = identity.ClusterID == "" && c.Current() == nil && isStateless
	c.identity.Store(&identity)
	options.GetIdentity = c.identity.Load
	options.UnrestrictedMethods = append(options.UnrestrictedMethods, methodPoll)
	return transport.New(options)
}

// decodeClusterID returns the cluster id of an encoded State, which may be empty.
func decodeClusterID(data []byte) (string, error) {
	if len(data) == 0 {
		return "", nil
	}
	state, err := decodeState(data)
	if err != nil {
		return "", err
	}
	return state.Catalog.ComputeClusterID(), nil
}

// ClusterID returns the id of the cluster whose data this node holds, or "" if it has none yet.
func (c *Cache) ClusterID() string { return c.identity.Load().ClusterID }

// Confirmed returns a channel that is closed once ClusterID is known to be that of the other nodes.
func (c *Cache) Confirmed() <-chan struct{} { return c.confirmed }

// checkClusterID also refuses a State without an id: whatever its version, it does not descend from one that has an id.
func (c *Cache) checkClusterID(state *State) error {
	if own, received := c.ClusterID(), state.Catalog.ComputeClusterID(); own != "" && received != own {
		return fmt.Errorf("%w: metadata version %d has the cluster id %q, but this node holds data of cluster %s", transport.ErrOtherCluster, state.Version, received, own)
	}
	return nil
}

// confirmClusterID reports whether it changed an unconfirmed id into a confirmed one.
func (c *Cache) confirmClusterID() bool {
	defer c.retrySave()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.identity.Load()
	if next.IsConfirmed || next.ClusterID == "" {
		return false
	}
	next.IsConfirmed = true
	c.recordDeploymentID()
	c.isProvisional.Store(false)
	c.identity.Store(&next)
	close(c.confirmed)
	return true
}

func (c *Cache) setUndisputed(isUndisputed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.identity.Load()
	next.IsUndisputed = isUndisputed
	c.identity.Store(&next)
}

// updateIdentity follows a State. Unless it is provisional, a first id comes from a confirmed peer or from the voters, so it is confirmed.
func (c *Cache) updateIdentity(state *State) {
	next, clusterID := *c.identity.Load(), state.Catalog.ComputeClusterID()
	next.MinOpFormat, next.AcceptsUndisputed = state.Catalog.OpFormat, false
	if next.ClusterID == "" && clusterID != "" {
		next.ClusterID, next.IsConfirmed, next.IsUndisputed = clusterID, !c.isProvisional.Load(), true
		if next.IsConfirmed {
			defer close(c.confirmed)
		}
	}
	if clusterID == next.ClusterID {
		next.StateVersion = state.Version
	}
	c.identity.Store(&next)
}

func newUnconfirmedIdentity(clusterID string) *transport.Identity {
	return &transport.Identity{ClusterID: clusterID, OpFormat: schema.LatestOpFormat}
}
