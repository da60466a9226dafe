package client

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// probeInterval is the time between two requests to a router that failed, while another one responds.
const probeInterval = 5 * time.Second

type router struct {
	baseURL    string
	isFallback bool
	nextProbe  time.Time // Zero while the router responds. Guarded by routerPool.mutex.
}

// routerPool orders routers by preference. It never excludes one.
type routerPool struct {
	routers []*router // The routers of Options.URLs come first.

	mutex    sync.Mutex
	rotation int
}

func newRouterPool(urls, fallbackURLs []string) (*routerPool, error) {
	if len(urls) == 0 {
		return nil, errors.New("URLs is empty; expected at least one router URL")
	}
	pool := &routerPool{}
	for index, text := range slices.Concat(urls, fallbackURLs) {
		parsed, err := url.Parse(text)
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
			return nil, fmt.Errorf("router URL %q is invalid; expected http://HOST:PORT or https://HOST:PORT", text)
		}
		pool.routers = append(pool.routers, &router{baseURL: strings.TrimRight(text, "/"), isFallback: index >= len(urls)})
	}
	return pool, nil
}

// selectRouter rotates over the most preferred routers that are not in excluded.
// It returns nil if all are excluded.
func (p *routerPool) selectRouter(excluded []*router) *router {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	candidates := make([]*router, 0, 8)
	for _, candidate := range p.routers {
		switch {
		case slices.Contains(excluded, candidate):
		case len(candidates) == 0 || candidate.getRank(now) == candidates[0].getRank(now):
			candidates = append(candidates, candidate)
		case candidate.getRank(now) < candidates[0].getRank(now):
			candidates = append(candidates[:0], candidate)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	selected := candidates[p.rotation%len(candidates)]
	p.rotation++
	if !selected.nextProbe.IsZero() {
		selected.nextProbe = now.Add(probeInterval) // Only this request probes it.
	}
	return selected
}

// getRank is lower for a more preferred router.
func (r *router) getRank(now time.Time) (rank int) {
	if now.Before(r.nextProbe) {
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
