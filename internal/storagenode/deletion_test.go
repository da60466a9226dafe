package storagenode

import (
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestOpForADeletedCollectionIsRefused(t *testing.T) {
	c := startTestCluster(t, 1)
	next := *c.state
	var err error
	next.Catalog, err = next.Catalog.DeleteCollection("videos", nil)
	assertion.RequireNoError(t, err)
	next.Version++
	for _, node := range c.nodes {
		assertion.RequireNoError(t, node.options.Meta.Install(&next))
	}
	reply, err := c.tryWrite(0, [][]byte{c.newIncrement(1)})
	if err != nil || len(reply.Failures) != 1 || reply.Failures[0].Unknown || reply.Failures[0].Code != api.CodeResendRequired {
		t.Errorf("reply = %+v with error %v, expected the refusal %s", reply, err, api.CodeResendRequired)
	}
}
