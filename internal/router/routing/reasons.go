package routing

import (
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// Reasons is a set of the reasons for which shards are missing or stale.
type Reasons uint8

// The reasons, in the order in which an answer lists them.
const (
	ReasonTimeout Reasons = 1 << iota
	ReasonNodeUnreachable
	ReasonRegionUnreachable
	ReasonCatchingUp
	ReasonOverloaded
	ReasonReplicationLag
	ReasonSchemaNotReady
	ReasonNodeError
)

var reasonNames = [...]string{
	api.ReasonTimeout, api.ReasonNodeUnreachable, api.ReasonRegionUnreachable, api.ReasonCatchingUp,
	api.ReasonOverloaded, api.ReasonReplicationLag, api.ReasonSchemaNotReady, api.ReasonNodeError,
}

var reasonByRefusal = [...]Reasons{
	storageapi.RefusalExpired:         ReasonTimeout,
	storageapi.RefusalOverloaded:      ReasonOverloaded,
	storageapi.RefusalProfileNotReady: ReasonSchemaNotReady,
	storageapi.RefusalSchemaUnknown:   ReasonSchemaNotReady,
	storageapi.RefusalTooLarge:        ReasonNodeError,
	storageapi.RefusalInternal:        ReasonNodeError,
}

// Names iterates over the reasons as the HTTP interface spells them.
func (r Reasons) Names(yield func(string) bool) {
	for index, name := range reasonNames {
		if r&(1<<index) != 0 && !yield(name) {
			return
		}
	}
}
