package client

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/feeddb/feeddb/client/balancer"
)

// probeInterval is the time between two requests for an unavailable router's /readyz, and their timeout.
const probeInterval = time.Second

type router struct {
	index      int // In routerPool.routers.
	baseURL    string
	isFallback bool
	nextProbe  time.Time // Zero while the router is available. Guarded by routerPool.mutex.
}

// routerPool orders routers by preference. It never excludes one.
type routerPool struct {
	routers  []*router          // The routers of Options.URLs come first.
	balancer *balancer.Balancer // It chooses among routers of one rank.
	mutex    sync.Mutex
}

func newRouterPool(urls, fallbackURLs []string) (*routerPool, error) {
	if len(urls) == 0 {
		return nil, errors.New("URLs is empty; expected at least one router URL")
	}
	pool := &routerPool{balancer: balancer.New(len(urls) + len(fallbackURLs))}
	for index, text := range slices.Concat(urls, fallbackURLs) {
		parsed, err := url.Parse(text)
		hasOtherScheme := func() bool { return parsed.Scheme != "http" && parsed.Scheme != "https" }
		if err != nil || hasOtherScheme() || parsed.Host == "" {
			return nil, fmt.Errorf("router URL %q is invalid; expected http://HOST:PORT or https://HOST:PORT", text)
		}
		pool.routers = append(pool.routers, &router{index: index, baseURL: strings.TrimRight(text, "/"), isFallback: index >= len(urls)})
	}
	return pool, nil
}

// selectRouter returns one of the most preferred routers that are not in excluded.
// It returns nil if all are excluded.
func (p *routerPool) selectRouter(excluded []*router) *router {
	return p.selectAmong(func(r *router) bool { return !slices.Contains(excluded, r) })
}

// selectAvailable is selectRouter without the unavailable routers.
func (p *routerPool) selectAvailable(excluded []*router) *router {
	return p.selectAmong(func(r *router) bool { return r.nextProbe.IsZero() && !slices.Contains(excluded, r) })
}

// selectAlternative returns an available router that is not in excluded, of another region if possible, or else nil.
func (p *routerPool) selectAlternative(excluded []*router) *router {
	isUsable := func(r *router) bool { return r.nextProbe.IsZero() && !slices.Contains(excluded, r) }
	if remote := p.selectAmong(func(r *router) bool { return r.isFallback && isUsable(r) }); remote != nil {
		return remote
	}
	return p.selectAmong(isUsable)
}

// selectAmong calls isEligible with p.mutex held.
func (p *routerPool) selectAmong(isEligible func(*router) bool) *router {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	candidates, bestRank := make([]int, 0, 8), math.MaxInt
	for index, candidate := range p.routers {
		switch rank := candidate.getRank(); {
		case !isEligible(candidate):
		case rank == bestRank:
			candidates = append(candidates, index)
		case rank < bestRank:
			candidates, bestRank = append(candidates[:0], index), rank
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return p.routers[p.balancer.SelectRouter(candidates, time.Now())]
}

// listHedgeTargets returns the indexes of the available routers of the nearest region, other than target.
func (p *routerPool) listHedgeTargets(target *router) (indexes []int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, candidate := range p.routers {
		if candidate != target && candidate.getRank() == 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// takeDueProbes returns the unavailable routers that the caller must probe.
func (p *routerPool) takeDueProbes(now time.Time) (due []*router) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, candidate := range p.routers {
		if !candidate.nextProbe.IsZero() && !now.Before(candidate.nextProbe) {
			candidate.nextProbe, due = now.Add(probeInterval), append(due, candidate)
		}
	}
	return due
}

// getRank is lower for a more preferred router.
func (r *router) getRank() int {
	if !r.nextProbe.IsZero() {
		return 2
	}
	if r.isFallback {
		return 1
	}
	return 0
}

func (p *routerPool) recordResult(target *router, isAvailable bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.nextProbe = time.Time{}
	if !isAvailable {
		target.nextProbe = time.Now().Add(probeInterval)
	}
}
