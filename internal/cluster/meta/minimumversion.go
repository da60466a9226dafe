package meta

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// checkMemberVersions returns an error if a running member is below the minimum version, and the cluster has not excluded it yet.
// Refusing its connections is not enough: this node's ops would reach it through nodes of 0.3.0, and it cannot decode them.
// The check precedes the opening of the log and the store, so the previous binary can still start on them.
func (s *Service) checkMemberVersions() error {
	state := s.Cache().Current()
	if state == nil || state.Catalog.OpFormat >= schema.MinOpFormat {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	var queries errgroup.Group
	for _, member := range state.Map.Nodes {
		node, found := s.options.Transport.ResolveNode(member.ID)
		if !found || node.ID == s.options.Self.ID {
			continue
		}
		queries.Go(func() error {
			if _, err := s.options.Transport.QueryIdentity(ctx, node); errors.Is(err, transport.ErrUnsupportedVersion) {
				return err
			}
			return nil
		})
	}
	return queries.Wait()
}
