package ranking

import (
	"fmt"
	"testing"
)

func TestOnlyAnIdleFilterIsReplaced(t *testing.T) {
	r := new(Ranking)
	addFilter := func(key string) (isAdded bool) {
		r.AddListedFilter([]byte(key), nil)
		return r.FindListedFilter([]byte(key)) != nil
	}
	for number := range maxListedFilters {
		addFilter(fmt.Sprint(number))
	}
	if addFilter("new") {
		t.Fatal("a filter replaced one that is in use")
	}
	for range minUnlistedIdleCount {
		r.maintainListedFilters()
	}
	used := []byte(fmt.Sprint(maxListedFilters - 1))
	if r.FindListedFilter(used); !addFilter("new") || r.FindListedFilter(used) == nil {
		t.Error("expected the new filter to replace an idle one, and not the one in use")
	}
}
