package localcluster

import (
	"net/http"
	"path/filepath"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/server/endpoint"
	"github.com/feeddb/feeddb/internal/server/security"
)

var pageActions = map[string]func(cluster *Cluster, target string) error{
	"kill":      (*Cluster).Kill,
	"restart":   (*Cluster).Restart,
	"partition": (*Cluster).Partition,
	"heal":      func(cluster *Cluster, _ string) error { return cluster.Heal() },
}

// ListPageControls returns the routes behind the status page's fault buttons, for the cluster that
// owns faultDirectory. Each answers with the faults that a heal would remove.
func ListPageControls(faultDirectory string) []endpoint.Route {
	newRoute := func(method, path string, permission security.Permission, action func(*Cluster, string) error) endpoint.Route {
		return endpoint.NewJSONRoute(method, path, permission, func(request *http.Request) (any, error) {
			cluster, err := Attach(filepath.Dir(faultDirectory))
			if err != nil {
				return nil, err
			}
			if err := action(cluster, request.URL.Query().Get("target")); err != nil {
				return nil, api.Errorf(api.CodeInvalidValue, "%v", err)
			}
			faults, err := cluster.GetFaults()
			if err != nil {
				return nil, err
			}
			faults.RoundTrips, faults.ClockOffsets, faults.Policies = nil, nil, nil
			return map[string][]string{"faults": append([]string{}, faults.DescribeFaults()...)}, nil
		})
	}
	routes := []endpoint.Route{newRoute(http.MethodGet, "/local/faults", security.PermissionRead, func(*Cluster, string) error { return nil })}
	for name, action := range pageActions {
		routes = append(routes, newRoute(http.MethodPost, "/local/"+name, security.PermissionAdmin, action))
	}
	return routes
}
