package membership

import (
	"context"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// runOpFormatUpgrade raises the catalog's op format, on the leader, once every node of the map can read it.
func (s *Service) runOpFormatUpgrade() {
	for concurrency.WaitForTick(s.ctx, planInterval) {
		state := s.options.Meta.Cache().Current()
		if state != nil && state.Catalog.HasProvisionalStamps() {
			return
		}
		if state == nil || !s.options.Meta.IsLeader() || !s.canAllNodesRead(schema.LatestOpFormat) {
			continue
		}
		ctx, cancel := context.WithTimeout(s.ctx, commitTimeout)
		if err := s.options.Meta.RaiseOpFormat(ctx, schema.LatestOpFormat); err != nil {
			s.options.Logger.Warn("cannot raise the op format", "op_format", schema.LatestOpFormat, "error", err)
		} else {
			s.options.Logger.Info("op format raised", "op_format", schema.LatestOpFormat)
		}
		cancel()
	}
}

func (s *Service) canAllNodesRead(opFormat int) bool {
	nodes := s.getMap().Nodes
	reports := s.collectReports(s.ctx, nodes)
	for _, node := range nodes {
		if reports[node.ID].OpFormat < opFormat {
			return false
		}
	}
	return true
}
