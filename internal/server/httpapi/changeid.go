package httpapi

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/server/endpoint"
)

func (s *Server) setChangeIDHeader(e exchange) {
	if s.Router == nil {
		return
	}
	if id := meta.NewChangeID(s.Router.Meta.Current(), s.Router.GetClusterTime()); !id.IsZero() {
		e.Response.Header.Set(api.HeaderChangeID, id.String())
	}
}

// admitChange refuses a change of a schema or of the membership that its client may have abandoned.
func (s *Server) admitChange(e exchange) (change endpoint.Change, err *api.Error) {
	now := time.Now()
	if s.Router != nil {
		if err := s.Router.CheckCaller(e.getCaller(), now); err != nil {
			return change, err
		}
		now = s.Router.GetClusterTime()
	}
	text := e.Request.Header.Peek(api.HeaderChangeID)
	if len(text) == 0 {
		return change, nil
	}
	change.ID, err = meta.ParseChangeID(string(text))
	if err != nil {
		return change, err
	}
	change.Age = max(0, now.Sub(time.UnixMilli(change.ID.UnixMillis)))
	if change.Age > api.MaxChangeIDAge {
		return change, api.Errorf(api.CodeTimeout, "the request was not applied, because its %s was issued over %v ago", api.HeaderChangeID, api.MaxChangeIDAge)
	}
	return change, nil
}
