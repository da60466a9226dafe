package sink

import (
	"context"
	"sync"
	"time"

	"github.com/feeddb/feeddb/client"
)

const (
	// schemaGracePeriod is how long a schema change may take to reach the router.
	schemaGracePeriod = 5 * time.Second
	// graceWindowInterval is the least time between two windows, and so bounds the share of time that old invalid messages cost.
	graceWindowInterval = time.Minute
	statusInterval      = time.Second
)

// schemaWait decides how long a message waits for its collection or field. It is safe for concurrent use.
//
// Waiting blocks the message's partition, so the waits of consecutive messages must not add up. A new message therefore waits
// until it is schemaGracePeriod old. An old timestamp does not prove that the schema change is old too, so all messages also wait
// during a window of that length, which the first of them opens. While the cluster has no collection, no message can be applied
// and waiting delays nothing, so the window stays open.
type schemaWait struct {
	mutex         sync.Mutex // Guards the fields.
	windowStart   time.Time
	statusChecked time.Time
}

// shouldWait takes the age of a message that the router has just refused.
func (w *schemaWait) shouldWait(ctx context.Context, database *client.Client, age time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Since(w.windowStart) > graceWindowInterval {
		w.windowStart = time.Now()
	}
	isWindowOpen := time.Since(w.windowStart) <= schemaGracePeriod
	if isWindowOpen && time.Since(w.statusChecked) > statusInterval {
		if isClusterEmpty(ctx, database) {
			w.windowStart = time.Now()
		}
		w.statusChecked = time.Now()
	}
	return isWindowOpen || age <= schemaGracePeriod
}

// isClusterEmpty returns false after a failure, so that a proxy that passes only writes cannot make a message wait forever.
func isClusterEmpty(ctx context.Context, database *client.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, schemaGracePeriod)
	defer cancel()
	status, err := database.GetStatus(ctx)
	return err == nil && len(status.Collections) == 0
}
