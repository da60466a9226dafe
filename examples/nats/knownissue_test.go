package main

import (
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/nats-io/nats.go/jetstream"
)

// A wildcard subscriber disables the fence, and the removal of the message races with the reset.
func TestKnownIssueStalledConsumerAcknowledgesInTheNextWorkQueue(t *testing.T) {
	assertion.ExpectIntermittentFailure(t, checkStalledAcknowledgement(t, jetstream.WorkQueuePolicy, true, "_INBOX.feeddb.>"))
}
