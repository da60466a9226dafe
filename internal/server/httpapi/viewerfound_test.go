package httpapi

import (
	"testing"

	"github.com/feeddb/feeddb/internal/cluster/meta"
)

func TestViewerFoundIsAbsentWhileANodeMayNotReportIt(t *testing.T) {
	const viewer = `,"viewer":{"collection":"videos","id":"u"},"exclude":{"viewer_fields":["seen"]}`
	c := startCluster(t)
	if result := c.runQuery(viewer); len(result.Hits) == 0 || result.ViewerFound != nil {
		t.Errorf("in op format 1: %+v, expected hits and no viewer_found", result)
	}
	state := c.cache.Current()
	catalog := *state.Catalog
	catalog.Version, catalog.OpFormat = catalog.Version+1, 2
	if err := c.cache.Install(&meta.State{Version: state.Version + 1, Catalog: &catalog, Map: state.Map}); err != nil {
		t.Fatal(err)
	}
	if result := c.runQuery(viewer); result.ViewerFound == nil || !*result.ViewerFound {
		t.Errorf("in op format 2: %+v, expected that viewer_found is true", result)
	}
}
