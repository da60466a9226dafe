package membership

import (
	"context"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// runOpFormatUpgrade raises the catalog's op format, on the leader, to the newest that every node of the map can read.
func (s *Service) runOpFormatUpgrade() {
	for concurrency.WaitForTick(s.ctx, planInterval) {
		state := s.options.Meta.Cache().Current()
		if state != nil && state.Catalog.OpFormat >= schema.LatestOpFormat {
			return
		}
		if state == nil || !s.options.Meta.IsLeader() {
			continue
		}
		opFormat := s.findCommonOpFormat(state.Map.Nodes)
		if opFormat <= state.Catalog.OpFormat {
			continue
		}
		ctx, cancel := context.WithTimeout(s.ctx, commitTimeout)
		if err := s.options.Meta.RaiseOpFormat(ctx, opFormat, state.Map); err != nil {
			s.options.Logger.Warn("cannot raise the op format", "op_format", opFormat, "error", err)
		} else {
			s.options.Logger.Info("op format raised", "op_format", opFormat)
		}
		cancel()
	}
}

// findCommonOpFormat returns schema.MinOpFormat if a node is unreachable.
func (s *Service) findCommonOpFormat(nodes []shardmap.Node) int {
	reports, opFormat := s.collectReports(s.ctx, nodes), schema.LatestOpFormat
	for _, node := range nodes {
		opFormat = min(opFormat, reports[node.ID].OpFormat)
	}
	return max(opFormat, schema.MinOpFormat)
}
