package httpapi

import (
	"context"
	"errors"
	"math"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/meta"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/server/request"
)

// findCollection resolves the first variable of the path.
func (e exchange) findCollection() (*schema.Collection, *api.Error) {
	if collection := e.state.Catalog.FindCollection(e.variables[0]); collection != nil {
		return collection, nil
	}
	return nil, api.Errorf(api.CodeCollectionNotFound, "collection %.80q does not exist", e.variables[0])
}

func (s *Server) handleGetCollection(e exchange) *api.Error {
	collection, err := e.findCollection()
	if err == nil {
		writeJSON(e.RequestCtx, collection.Definition())
	}
	return err
}

func (s *Server) handlePutCollection(e exchange) *api.Error {
	ifVersion, invalid := e.readIntegerParameter("if_version", 0, math.MaxInt64)
	if invalid != nil {
		return invalid
	}
	identitySalt, invalid := e.readIntegerParameter("identity_salt", 0, math.MaxUint64)
	if invalid != nil {
		return invalid
	}
	definition, invalid := request.ParseSchema(e.PostBody())
	if invalid != nil {
		return invalid
	}
	pending, refusal := s.Router.CheckSchema(e.variables[0], definition)
	if refusal != nil {
		return refusal
	}
	change, refusal := s.admitChange(e)
	if refusal != nil {
		return refusal
	}
	if err := s.checkRetentionClock(e.variables[0], definition); err != nil {
		return err
	}
	options := meta.PutOptions{IfVersion: ifVersion, Pending: pending}
	if checked := e.state.Catalog.FindCollection(e.variables[0]); checked != nil {
		options.CheckedVersion = checked.Version
	}
	if identitySalt != nil {
		options.IdentitySalt = *identitySalt
	}
	replaced := s.Router.Meta.Current().Catalog.FindCollection(e.variables[0])
	collection, err := s.Router.MetaClient.PutCollection(context.Background(), change.ID, e.variables[0], definition, options, s.getRetentionTime)
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	} else if err != nil {
		return api.Errorf(api.CodeInternal, "put collection %.80q: %v", e.variables[0], err)
	}
	s.Router.WaitForAddedProfiles(replaced, collection)
	definition.Version = collection.Version
	if collection.Name != "" { // Otherwise the request is a resend, and the collection has changed again.
		definition = collection.Definition()
	}
	writeJSON(e.RequestCtx, definition)
	return nil
}

func (s *Server) handleDeleteCollection(e exchange) *api.Error {
	ifVersion, invalid := e.readIntegerParameter("if_version", 0, math.MaxInt64)
	if invalid != nil {
		return invalid
	}
	change, refusal := s.admitChange(e)
	if refusal != nil {
		return refusal
	}
	if err := s.Router.MetaClient.DeleteCollection(context.Background(), change.ID, e.variables[0], ifVersion); err != nil {
		return meta.ToAPIError(err)
	}
	writeJSON(e.RequestCtx, api.DeletedCollection{Collection: e.variables[0], Deleted: true})
	return nil
}

func (s *Server) handleShards(e exchange) *api.Error {
	withDigests, err := e.readBooleanParameter("digest")
	if err != nil {
		return err
	}
	writeJSON(e.RequestCtx, s.Router.ListShards(withDigests))
	return nil
}

func (s *Server) handleStatus(e exchange) *api.Error {
	writeJSON(e.RequestCtx, s.Router.GetStatus())
	return nil
}

func (s *Server) handleHealth(e exchange) *api.Error {
	writeJSON(e.RequestCtx, map[string]string{"status": "ok"})
	return nil
}

func (s *Server) handleReadiness(e exchange) *api.Error {
	s.setClusterHeader(e)
	s.setTimeHeader(e)
	s.setChangeIDHeader(e)
	s.drain.recordHealthCheck(e)
	if s.drain.isUnready.Load() {
		return api.Errorf(api.CodeNotReady, "the node is shutting down")
	}
	if err := s.Ready(); err != nil {
		return api.Errorf(api.CodeNotReady, "%v", err)
	}
	// A load balancer may send reads here, but a client would take 200 without a time as permission to use its own clock.
	if s.Router != nil && e.isFromClient() && s.Router.CheckClock() != nil {
		return s.Router.CheckClock()
	}
	return s.handleHealth(e)
}
