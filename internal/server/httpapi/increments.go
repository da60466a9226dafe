package httpapi

import (
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/server/request"
)

func (s *Server) handleIncrements(e exchange) *api.Error {
	collection, ids, err := request.ParseIncrements(e.PostBody(), e.state.Catalog)
	if err != nil {
		return err
	}
	counters, err := s.Router.FindIncrements(collection, ids)
	if err == nil {
		writeJSON(e.RequestCtx, api.IncrementsResponse{Counters: counters})
	}
	return err
}
