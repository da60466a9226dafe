package tier

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestReplyWaitsOnlyForLeasesOnItsCollections(t *testing.T) {
	var videos, users schema.CollectionSet
	videos.Add(0)
	users.Add(200)
	now := time.Unix(1e9, 0)
	publisher := NewPublisher(PublisherOptions{Wake: func() {}}, now)
	checkHold := func(description string, collections schema.CollectionSet, expectedIsHeld bool) {
		t.Helper()
		isHeld := true
		now = now.Add(time.Millisecond)
		publisher.HoldReply(collections, now, func() { isHeld = false }, now)
		if isHeld != expectedIsHeld {
			t.Errorf("%s: isHeld = %v, expected %v", description, isHeld, expectedIsHeld)
		}
	}
	checkHold("under the previous process's lease", users, true)
	now = now.Add(maxHoldTime + leaseMargin)
	current := new(lease)
	publisher.gate.beginUpdate(current, videos, now.Add(time.Second), now)
	checkHold("another collection", users, false)
	checkHold("a collection of the lease", videos, true)
	checkHold("both", videos.Union(users), true)
	publisher.gate.beginUpdate(current, videos.Union(users), now.Add(time.Second), now)
	checkHold("after the collection's first rule", users, true)
}
