package httpapi

import (
	"cmp"
	"strconv"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/server/request"
	"github.com/feeddb/feeddb/internal/server/security"
)

// admitDeletedRead keeps content that was taken down from the holders of the read token.
func (s *Server) admitDeletedRead(e exchange, includesDeleted bool) *api.Error {
	if !includesDeleted {
		return nil
	}
	if err := s.authorize(&e.Request.Header, security.PermissionWrite); err != nil {
		return api.Errorf(err.Code, "include_deleted is true: %s", err.Message)
	}
	return nil
}

// describeEntityRead applies the URL parameters "fields" and "include_deleted", and the collection's retention.
func (s *Server) describeEntityRead(e exchange, collection *schema.Collection, id []byte) (read query.EntityRead, err *api.Error) {
	read = s.newEntityRead(collection, id)
	read.IncludesDeleted, err = e.readBooleanParameter("include_deleted")
	if err == nil && e.QueryArgs().Has("fields") {
		err = request.SelectEntityFields(&read, collection, e.QueryArgs().Peek("fields"))
	}
	return read, cmp.Or(err, s.admitDeletedRead(e, read.IncludesDeleted))
}

// newEntityRead returns the read of all fields of a visible entity.
func (s *Server) newEntityRead(collection *schema.Collection, id []byte) query.EntityRead {
	read := query.EntityRead{Collection: collection.ID, ClearedVersion: collection.ClearedVersion, ID: id, HasCutoff: collection.Retention != nil}
	if read.HasCutoff {
		read.Cutoff = s.computeCutoff(collection.Retention)
	}
	return read
}

// readBooleanParameter returns false if the query string lacks the key name.
func (e exchange) readBooleanParameter(name string) (bool, *api.Error) {
	if !e.QueryArgs().Has(name) {
		return false, nil
	}
	text := e.QueryArgs().Peek(name)
	value, err := strconv.ParseBool(string(text))
	if err != nil {
		return false, api.Errorf(api.CodeInvalidValue, "%s is %.80q; expected true or false", name, text)
	}
	return value, nil
}
