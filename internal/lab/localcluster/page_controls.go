package localcluster

import (
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/fault"
	"github.com/feeddb/feeddb/internal/server/endpoint"
	"github.com/feeddb/feeddb/internal/server/security"
)

// stateCutOff is what the status page shows for a running node that a partition separates from the page's router.
const stateCutOff NodeState = "cut_off"

// pageState is the response of every page control.
type pageState struct {
	Faults []string             `json:"faults"` // Those that a heal would remove.
	Nodes  map[string]NodeState `json:"nodes"`
}

var pageActions = map[string]func(cluster *Cluster, target string) error{
	"kill":      (*Cluster).Kill,
	"restart":   (*Cluster).Restart,
	"resume":    (*Cluster).Resume,
	"partition": (*Cluster).Partition,
	"heal":      func(cluster *Cluster, _ string) error { return cluster.Heal() },
}

// ListPageControls returns the routes behind the status page's fault buttons, for the cluster that
// owns faultDirectory.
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
			return pageState{append([]string{}, faults.DescribeFaults()...), collectNodeStates(cluster.Nodes(), faults)}, nil
		})
	}
	routes := []endpoint.Route{newRoute(http.MethodGet, "/local/faults", security.PermissionRead, func(*Cluster, string) error { return nil })}
	for name, action := range pageActions {
		routes = append(routes, newRoute(http.MethodPost, "/local/"+name, security.PermissionAdmin, action))
	}
	return routes
}

// collectNodeStates returns the state of each node, as seen from the node that runs in this process.
func collectNodeStates(nodes []Node, faults *fault.State) map[string]NodeState {
	var self shardmap.Node
	for _, node := range nodes {
		if node.PID == os.Getpid() {
			self = shardmap.Node{ID: shardmap.NodeID(node.ID), Region: node.Region}
		}
	}
	blockedAt := time.Unix(0, 0) // Every flapping link is blocked at this time.
	states := map[string]NodeState{}
	for _, node := range nodes {
		states[node.ID] = node.State
		peer := shardmap.Node{ID: shardmap.NodeID(node.ID), Region: node.Region}
		if node.State == StateRunning && (faults.IsBlocked(&self, &peer, blockedAt) || faults.IsBlocked(&peer, &self, blockedAt)) {
			states[node.ID] = stateCutOff
		}
	}
	return states
}
