package transport

import (
	"fmt"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// The accepting end answers received frames within one monitorInterval, with a heartbeat if it has nothing
// else to send. The dialing end closes a connection that stays silent for maxSilentTicks. Idle connections
// carry nothing. Silence is counted in ticks, not in time, so a process that was itself paused blames no peer.
const (
	monitorInterval = time.Second
	maxSilentTicks  = 5
)

var errPeerSilent = fmt.Errorf("the peer sent nothing for %v", maxSilentTicks*monitorInterval)

func (t *Transport) monitorConnections() {
	for concurrency.WaitForTick(t.ctx, monitorInterval) {
		t.checkConnections()
	}
}

func (t *Transport) checkConnections() {
	for _, entry := range t.peers.Range {
		entry.(*peer).visitConnections((*outboundConnection).closeIfSilent)
	}
	for connection := range t.inbound.Range {
		connection.(*inboundConnection).sendHeartbeatIfNeeded()
	}
}

func (c *outboundConnection) closeIfSilent() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.silentTicks > maxSilentTicks {
		c.cancel(errPeerSilent)
	} else if c.silentTicks > 0 {
		c.silentTicks++
	}
}

func (c *inboundConnection) sendHeartbeatIfNeeded() {
	if c.needsHeartbeat.Load() || c.isInHandler.Load() {
		c.sendFrame(frame{kind: kindHeartbeat})
		c.sender.endDeferral() // The reader may be blocked in a handler.
	}
}
