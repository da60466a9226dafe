package replication

import (
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// A write or a message names each replica about once, and queries evict the replicas' state in between.
// These functions overlap the cache misses of the fields that a live entry uses, which start each struct.

func (s *streamState) prefetchPositions() { prefetch.Range(s, unsafe.Offsetof(s.checkpointed)) }

func (r *replica) prefetchWritePath() { prefetch.Range(r, unsafe.Offsetof(r.origin)) }

func (w *writer) prefetchReplicas(ops []Op) {
	for index := range ops {
		w.replicas.find(newSlot(ops[index].Shard, shardmap.KindFull)).prefetchWritePath()
	}
	for index := range ops {
		if replica := w.replicas.find(newSlot(ops[index].Shard, shardmap.KindFull)); replica != nil {
			replica.ownStream.prefetchPositions()
			prefetch.Slice(replica.fullPeers)
		}
	}
}

func (p *peer) prefetchLinks(received *message) {
	links := make([]*link, 0, 512)
	addLink := func(key linkKey) {
		if int(key) < len(p.linksByKey) && p.linksByKey[key] != nil && len(links) < cap(links) {
			links = append(links, p.linksByKey[key])
			prefetch.Range(p.linksByKey[key], unsafe.Offsetof(link{}.linkProof))
		}
	}
	for index := range received.runs {
		addLink(received.runs[index].getPushKey())
	}
	runCount := len(links)
	for index := range received.positions {
		addLink(received.positions[index].key)
	}
	for index, link := range links {
		link.replica.prefetchWritePath()
		if index < runCount {
			link.pushedStream.prefetchPositions()
		}
	}
	for _, link := range links[runCount:] {
		link.replica.ownStream.prefetchPositions()
		prefetch.Slice(link.replica.links)
	}
	for _, link := range links[runCount:] {
		if own := link.replica.ownStream; own != nil {
			prefetch.Slice(own.remotes)
		}
	}
}
