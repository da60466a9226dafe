package client

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
)

const (
	// An attempt expires after minAttemptLifetime plus twice the duration of the last attempt that had a response.
	minAttemptLifetime = time.Second
	// maxAbandonedLead is how far ahead of the cluster's time the expiry of an abandoned attempt may be to serve as "after".
	maxAbandonedLead = 3 * time.Second
	// maxTokenLead is how far ahead of the cluster's time a valid token can be.
	maxTokenLead = 10 * time.Second
	// maxClockSampleAge is the time without a write after which the client asks for the cluster's time again.
	maxClockSampleAge = 10 * time.Minute
)

// writeOrder orders each write of a Client after its earlier ones, acknowledged or not. It is safe for concurrent use.
//
// The cluster stamps an attempt before its expiry or refuses it. So a write that passes that expiry as
// "after" follows the attempt, whenever it arrives. A wrong estimate of the cluster's time only causes a refusal.
type writeOrder struct {
	mutex           sync.Mutex
	token           string    // The latest token of any response or of ObserveToken.
	abandonedExpiry time.Time // The latest expiry of an attempt whose op ended with the outcome unknown.
	lastDuration    time.Duration

	clusterTime, sampledAt time.Time // The last api.HeaderTime and its arrival. Zero if no router has sent one.
	answeredAt             time.Time // The arrival of the last response that could have had api.HeaderTime.
}

// needsClockSample also consults the wall clock, because the monotonic one stops while the machine is suspended.
func (o *writeOrder) needsClockSample() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return max(time.Since(o.answeredAt), time.Since(o.answeredAt.Round(0))) > maxClockSampleAge
}

// recordResponse takes the response to a write or to /readyz, and the time that the request took.
func (o *writeOrder) recordResponse(incoming response, duration time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if incoming.status != 0 && incoming.status < http.StatusBadGateway { // A proxy without a router answers 502 to 504.
		o.answeredAt = time.Now()
	}
	if !incoming.clusterTime.IsZero() {
		o.answeredAt = time.Now()
		o.clusterTime, o.sampledAt, o.lastDuration = incoming.clusterTime, o.answeredAt, duration
	}
}

// estimateClusterTime returns the local time if no router has sent its own.
func (o *writeOrder) estimateClusterTime() time.Time {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.clusterTime.IsZero() {
		return time.Now()
	}
	return o.clusterTime.Add(time.Since(o.sampledAt))
}

// planAttempt returns "after" and the expiry of an attempt that is sent now. The expiry is zero if the cluster's time is unknown.
func (o *writeOrder) planAttempt() (afterToken string, expiry time.Time) {
	afterToken, start := o.getAfterToken(), o.estimateClusterTime()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.clusterTime.IsZero() {
		return afterToken, time.Time{}
	}
	tokenLead := min(max(api.ParseTokenTime(o.token).Sub(start), 0), maxTokenLead)
	lifetime := max(tokenLead+minAttemptLifetime+2*o.lastDuration, o.abandonedExpiry.Add(time.Millisecond).Sub(start))
	return afterToken, start.Add(lifetime)
}

func formatExpiry(expiry time.Time) string { return strconv.FormatInt(expiry.UnixMilli(), 10) }

func (o *writeOrder) recordAbandonedAttempt(expiry time.Time) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if expiry.After(o.abandonedExpiry) {
		o.abandonedExpiry = expiry
	}
}

// waitForExpiry returns once every abandoned attempt expires within lead, or ctx is done.
func (o *writeOrder) waitForExpiry(ctx context.Context, lead time.Duration) {
	limit := o.estimateClusterTime().Add(lead)
	o.mutex.Lock()
	delay := o.abandonedExpiry.Sub(limit)
	o.mutex.Unlock()
	sleepUnlessDone(ctx, delay)
}

func sleepUnlessDone(ctx context.Context, delay time.Duration) {
	if delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

func (o *writeOrder) getAfterToken() string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.abandonedExpiry.IsZero() {
		return o.token
	}
	return max(o.token, api.FormatTokenAt(o.abandonedExpiry))
}

// discardToken keeps an invalid argument of ObserveToken from failing every later write.
func (o *writeOrder) discardToken() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.token = ""
}

// AfterToken returns the token that the client sends as "after". It covers every write that
// has ended, including those with the outcome unknown.
func (c *Client) AfterToken() string { return c.order.getAfterToken() }

// ObserveToken orders this client's future writes after the writes that another client's AfterToken covers.
func (c *Client) ObserveToken(token string) {
	c.order.mutex.Lock()
	defer c.order.mutex.Unlock()
	c.order.token = max(c.order.token, token)
}
