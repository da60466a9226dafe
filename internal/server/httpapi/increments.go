package httpapi

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/server/request"
)

func (s *Server) handleIncrements(e exchange) *api.Error {
	collection, ids, err := request.ParseIncrements(e.PostBody(), e.state.Catalog)
	if err != nil {
		return err
	}
	answer, err := s.Router.FindIncrements(collection, ids)
	if err == nil {
		if collection.Retention != nil {
			answer.RetentionCutoff = time.UnixMicro(collection.Retention.ComputeCutoff(s.Router.GetClusterTime())).UTC()
		}
		writeJSON(e.RequestCtx, answer)
	}
	return err
}
