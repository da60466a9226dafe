package localcluster

import (
	"net/http"
	"path/filepath"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/server/endpoint"
)

var pageActions = map[string]func(cluster *Cluster, target string) error{
	"kill":      (*Cluster).Kill,
	"restart":   (*Cluster).Restart,
	"partition": (*Cluster).Partition,
	"heal":      func(cluster *Cluster, _ string) error { return cluster.Heal() },
}

// RegisterPageControls adds the endpoints behind the status page's fault buttons, for the cluster that
// owns faultDirectory. Each answers with the faults that a heal would remove.
func RegisterPageControls(mux *http.ServeMux, faultDirectory string) {
	register := func(method, path string, action func(*Cluster, string) error) {
		mux.Handle(path, endpoint.New(method, func(request *http.Request) (any, error) {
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
		}))
	}
	register(http.MethodGet, "/local/faults", func(*Cluster, string) error { return nil })
	for name, action := range pageActions {
		register(http.MethodPost, "/local/"+name, action)
	}
}
