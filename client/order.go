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
	// An attempt expires after minAttemptLifetime plus twice the duration of the last attempt that had a response,
	// either of the client or of its own batch.
	minAttemptLifetime = time.Second
	// maxAbandonedLead is how far ahead of the cluster's time the expiry of an abandoned attempt may be to serve as "after".
	// A router would delay a write with a later one.
	maxAbandonedLead = 750 * time.Millisecond
	// maxTokenLead is how far an argument of ObserveToken, which may be invalid, can extend an expiry.
	maxTokenLead = 10 * time.Second
	// maxClockSampleAge is the time without a write after which the client asks for the cluster's time again.
	maxClockSampleAge = 10 * time.Minute
)

// writeOrder orders each write of a Client after its earlier ones, acknowledged or not. It is safe for concurrent use.
//
// The cluster stamps an attempt before its expiry or refuses it. So a write that passes that expiry as
// "after" follows the attempt, whenever it arrives. A wrong estimate of the cluster's time only causes a refusal.
type writeOrder struct {
	mutex                         sync.Mutex
	token                         string    // The latest token of any response or of ObserveToken.
	issuedToken                   string    // The latest token that the cluster is known to have issued. A wrong clock can leave it far ahead.
	abandonedExpiry               time.Time // The latest expiry of an attempt whose op ended with the outcome unknown.
	abandonedUntil                time.Time // The local time by which abandonedExpiry has passed.
	lastDuration, longestLifetime time.Duration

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
// batchDuration is the duration of the batch's previous attempt, or 0.
func (o *writeOrder) planAttempt(batchDuration time.Duration) (afterToken string, expiry time.Time) {
	afterToken, start := o.getAfterToken(), o.estimateClusterTime()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.clusterTime.IsZero() {
		return afterToken, time.Time{}
	}
	tokenLead := min(max(api.ParseTokenTime(o.token).Sub(start), 0), maxTokenLead)
	lifetime := minAttemptLifetime + 2*max(o.lastDuration, batchDuration)
	issuedLead := max(api.ParseTokenTime(o.issuedToken).Sub(start), 0)
	o.longestLifetime = max(o.longestLifetime, lifetime+max(tokenLead-issuedLead, 0))
	return afterToken, start.Add(max(max(tokenLead, issuedLead)+lifetime, o.abandonedExpiry.Add(time.Millisecond).Sub(start)))
}

func formatExpiry(expiry time.Time) string { return strconv.FormatInt(expiry.UnixMilli(), 10) }

func (o *writeOrder) recordAbandonedAttempt(expiry time.Time) {
	timeLeft := expiry.Sub(o.estimateClusterTime())
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if expiry.After(o.abandonedExpiry) {
		// Timestamps that are ahead of the cluster's time advance at half its rate.
		o.abandonedExpiry, o.abandonedUntil = expiry, time.Now().Add(min(timeLeft, 2*o.longestLifetime))
	}
}

// waitForExpiry returns once every abandoned attempt expires within lead, or ctx is done.
func (o *writeOrder) waitForExpiry(ctx context.Context, lead time.Duration) {
	o.mutex.Lock()
	delay := o.abandonedUntil.Sub(time.Now().Add(lead))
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

// recordToken takes the token of the response to an attempt that had afterToken, which a refusal may merely repeat.
func (o *writeOrder) recordToken(token, afterToken string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if token > afterToken {
		o.token, o.issuedToken = max(o.token, token), max(o.issuedToken, token)
	}
}

// discardToken keeps a token that the cluster has refused from failing every later write.
func (o *writeOrder) discardToken(refused string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.issuedToken == refused {
		o.issuedToken = ""
	}
	if o.token == refused {
		o.token = o.issuedToken
	}
	if api.FormatTokenAt(o.abandonedExpiry) == refused {
		o.abandonedExpiry = time.Time{}
	}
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
