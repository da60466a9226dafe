package statuspage

import (
	"net/http"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/server/endpoint"
)

var actions = map[string]func(cluster *localcluster.Cluster, target string) error{
	"kill":      (*localcluster.Cluster).Kill,
	"restart":   (*localcluster.Cluster).Restart,
	"partition": (*localcluster.Cluster).Partition,
	"heal":      func(cluster *localcluster.Cluster, _ string) error { return cluster.Heal() },
}

// RegisterLocalControls adds the endpoints behind the page's fault buttons, for the local cluster in
// clusterDirectory. Each answers with the faults that a heal would remove.
func RegisterLocalControls(mux *http.ServeMux, clusterDirectory string) {
	register := func(method, path string, action func(*localcluster.Cluster, string) error) {
		mux.Handle(path, endpoint.New(method, func(request *http.Request) (any, error) {
			cluster, err := localcluster.Attach(clusterDirectory)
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
		}))
	}
	register(http.MethodGet, "/local/faults", func(*localcluster.Cluster, string) error { return nil })
	for name, action := range actions {
		register(http.MethodPost, "/local/"+name, action)
	}
}
