package meta

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// Source supplies States to one role of a node. Cache documents the methods.
type Source interface {
	Current() *State
	Wait(context.Context) (*State, error)
	Subscribe(func(*State))
	Refresh(from shardmap.NodeID)
}

// publisher holds the newest of a sequence of States. It is safe for concurrent use.
type publisher struct {
	current atomic.Pointer[State]
	known   chan struct{} // Closed once current is not nil.

	subscribersMutex sync.Mutex
	subscribers      []func(*State)
}

// Current returns the newest State without locking. It is nil until a node with an empty disk
// has heard from the cluster.
func (p *publisher) Current() *State { return p.current.Load() }

// Wait returns Current once it is not nil.
func (p *publisher) Wait(ctx context.Context) (*State, error) {
	select {
	case <-p.known:
		return p.Current(), nil
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for the cluster's metadata: %w", context.Cause(ctx))
	}
}

// Subscribe calls callback with the current State, if there is one, and then with each newer one,
// in order. Each call happens before Current returns that State.
func (p *publisher) Subscribe(callback func(*State)) {
	p.subscribersMutex.Lock()
	defer p.subscribersMutex.Unlock()
	p.subscribers = append(p.subscribers, callback)
	if state := p.Current(); state != nil {
		callback(state)
	}
}

func (p *publisher) publishIfNewer(state *State) {
	p.subscribersMutex.Lock()
	defer p.subscribersMutex.Unlock()
	if current := p.Current(); current != nil && state.Version <= current.Version {
		return
	}
	for _, callback := range p.subscribers {
		callback(state)
	}
	if p.current.Swap(state) == nil {
		close(p.known)
	}
}

type receivedSource struct {
	*publisher
	cache *Cache
}

func (s receivedSource) Refresh(from shardmap.NodeID) { s.cache.Refresh(from) }

// GetReceivedSource returns a Source that also has the States which the Cache could not save. A router needs no durable State.
func (c *Cache) GetReceivedSource() Source { return receivedSource{&c.received, c} }
