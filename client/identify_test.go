package client

import (
	"net/http"
	"testing"
)

func TestClusterHasNoIDBehindAProxyThatHidesReadyz(t *testing.T) {
	for _, status := range []int{http.StatusForbidden, http.StatusNotFound} {
		if id, now, err := newTestClient(t, Options{}, respondWith(status, "")).IdentifyCluster(t.Context()); id != "" || now.IsZero() || err != nil {
			t.Errorf("status %d: id %q, time %v and error %v, expected only a time", status, id, now, err)
		}
	}
}
