package meta

import (
	"context"

	"github.com/feeddb/feeddb/api"
)

// RestoreStage is the progress of a restore of a backup into the cluster. It never decreases, so a late request cannot undo a later one.
type RestoreStage uint8

// The stages. The numbers are part of the State's format.
const (
	RestoreNotStarted RestoreStage = iota
	RestoreStarted
	RestoreFinished
)

// CheckRestore returns an error while some shards may lack their part of a backup, and would look complete without it.
func (s *State) CheckRestore() *api.Error {
	if s.RestoreStage == RestoreStarted {
		return api.Errorf(api.CodeNotReady, "the restore of a backup into this cluster has not finished; if it was interrupted, run 'feeddb restore' again")
	}
	return nil
}

// AdvanceRestore commits stage if it follows the current one.
func (c *Client) AdvanceRestore(ctx context.Context, stage RestoreStage) error {
	return c.CallLeader(ctx, methodPropose, command{AdvanceRestore: &stage}, nil)
}
