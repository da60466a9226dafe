package concurrency

import (
	"runtime"
	"testing"
)

func TestLargePoolReusesValuesUntilACollection(t *testing.T) {
	var pool LargePool[[1 << 20]byte]
	value := pool.Get()
	pool.Put(value)
	if pool.Get() != value || pool.TryGet() != nil {
		t.Fatal("expected the pool to return its value exactly once")
	}
	pool.Put(value)
	runtime.GC()
	if pool.TryGet() != nil {
		t.Error("expected a garbage collection to free the idle value")
	}
}
