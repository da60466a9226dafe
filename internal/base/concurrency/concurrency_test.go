package concurrency

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		start := time.Now()
		if isActive := Sleep(ctx, 2*time.Second); !isActive || time.Since(start) != 2*time.Second {
			t.Errorf("the first Sleep returned %t at %v, expected true at 2s", isActive, time.Since(start))
		}
		if isActive := Sleep(ctx, 2*time.Second); isActive || time.Since(start) != 3*time.Second {
			t.Errorf("the second Sleep returned %t at %v, expected false at 3s", isActive, time.Since(start))
		}
	})
}

func TestTrySendFailsOnFullChannel(t *testing.T) {
	channel := make(chan struct{}, 1)
	if first, second := TrySend(channel), TrySend(channel); !first || second {
		t.Errorf("two sends with a capacity of 1 returned %t and %t, expected true and false", first, second)
	}
}
