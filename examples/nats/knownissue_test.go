package main

import (
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/nats-io/nats.go/jetstream"
)

func TestKnownIssueStalledConsumerAcknowledgesInTheNextWorkQueue(t *testing.T) {
	assertion.ExpectIntermittentFailure(t, checkStalledAcknowledgement(t, jetstream.WorkQueuePolicy)) // The removal races with the reset.
}
