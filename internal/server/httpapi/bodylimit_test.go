package httpapi

import (
	"log/slog"
	"testing"

	"github.com/feeddb/feeddb/internal/router"
	"github.com/prometheus/client_golang/prometheus"
)

func TestBodyBudgetFollowsTheMemoryLimit(t *testing.T) {
	for memoryMiB, expectedMiB := range map[int64]int{0: 512, 128: 32, 512: 64, 64 << 10: 512} {
		server := New(Options{
			Router:   &router.Router{Options: router.Options{MemoryLimitBytes: memoryMiB << 20}},
			Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler),
		})
		if actualMiB := server.bodyBudget.limitBytes >> 20; actualMiB != expectedMiB {
			t.Errorf("bodies may take %d of %d MiB, expected %d", actualMiB, memoryMiB, expectedMiB)
		}
	}
}
