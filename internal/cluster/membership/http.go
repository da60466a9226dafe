package membership

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/membership/planner"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/transport"
	"github.com/feeddb/feeddb/internal/server/endpoint"
	"github.com/feeddb/feeddb/internal/server/security"
)

const maxBodyBytes = 4096

// ListRoutes returns the routes under /v1/nodes.
func (s *Service) ListRoutes() []endpoint.Route {
	return []endpoint.Route{
		newRoute(http.MethodGet, "/v1/nodes", security.PermissionRead, s.serveList),
		newRoute(http.MethodGet, "/v1/nodes/{id}/safe-to-stop", security.PermissionRead, s.serveStopCheck),
		newRoute(http.MethodPost, "/v1/nodes/{id}/add", security.PermissionAdmin, s.serveAdd),
		newRoute(http.MethodPost, "/v1/nodes/{id}/drain", security.PermissionAdmin, s.serveDrain),
		newRoute(http.MethodPost, "/v1/nodes/{id}/trust-disk", security.PermissionAdmin, s.serveTrustDisk),
	}
}

func newRoute(method, pattern string, permission security.Permission, serve func(*http.Request, shardmap.NodeID) (any, error)) endpoint.Route {
	route := endpoint.NewJSONRoute(method, pattern, permission, func(request *http.Request) (any, error) {
		return serve(request, shardmap.NodeID(request.PathValue("id")))
	})
	route.IsChange = method == http.MethodPost
	return route
}

func (s *Service) serveList(request *http.Request, _ shardmap.NodeID) (any, error) {
	layout := s.getMap()
	return buildNodeList(layout, s.collectReports(request.Context(), layout.Nodes)), nil
}

func (s *Service) serveStopCheck(request *http.Request, id shardmap.NodeID) (any, error) {
	layout := s.getMap()
	node, err := planner.GetMember(layout, id)
	if err != nil {
		return nil, err
	}
	reports := s.collectReports(request.Context(), layout.Nodes)
	check := checkStop(layout, node, reports)
	if check.Safe {
		check.Reasons = s.checkLinks(request.Context(), layout, node, reports)
		check.Safe = len(check.Reasons) == 0
	}
	return check, nil
}

func (s *Service) serveAdd(request *http.Request, id shardmap.NodeID) (any, error) {
	return s.requestChange(request, changeRequest{Node: id})
}

func (s *Service) serveDrain(request *http.Request, id shardmap.NodeID) (any, error) {
	var drain api.DrainRequest
	decoder := json.NewDecoder(http.MaxBytesReader(nil, request.Body, maxBodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&drain); err != nil && !errors.Is(err, io.EOF) {
		return nil, api.Errorf(api.CodeInvalidJSON, "request body: %v", err)
	}
	return s.requestChange(request, changeRequest{Node: id, Drain: &drain})
}

func (s *Service) requestChange(request *http.Request, change changeRequest) (result api.MembershipChange, err error) {
	change.ID = endpoint.GetChange(request).ID
	err = s.options.Meta.Client().CallLeader(request.Context(), methodChange, change, &result)
	return result, err
}

func (s *Service) serveTrustDisk(request *http.Request, id shardmap.NodeID) (any, error) {
	layout := s.getMap()
	if _, err := planner.GetMember(layout, id); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), reportTimeout)
	defer cancel()
	_, err := s.options.Transport.Call(ctx, id, transport.ClassControl, methodTrustDisk, binary.AppendUvarint(nil, uint64(endpoint.GetChange(request).Age)))
	if _, isRefusal := errors.AsType[*transport.RemoteError](err); isRefusal {
		return nil, api.Errorf(api.CodeMembershipConflict, "node %s: %v", id, err)
	} else if err != nil {
		return nil, api.Errorf(api.CodeOutcomeUnknown, "node %s is unreachable: %v", id, err)
	}
	return api.MembershipChange{MapEpoch: layout.Epoch}, nil
}
