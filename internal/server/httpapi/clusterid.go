package httpapi

import "github.com/feeddb/feeddb/api"

func (s *Server) setClusterHeader(e exchange) {
	if s.Router == nil || s.Router.Meta.Current() == nil {
		return
	}
	if id := s.Router.Meta.Current().Catalog.ComputeClusterID(); id != "" {
		e.Response.Header.Set(api.HeaderCluster, id)
	}
}
