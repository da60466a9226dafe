package store

import (
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/google/uuid"
)

// BenchmarkImportAndExport measures one storage node's share of the standard items, with op ids as the clients send them.
// Run it with -benchtime 1x.
func BenchmarkImportAndExport(b *testing.B) {
	log := newWorkloadLog(b, 256, 0, *heldShardsFlag)
	s, err := Open(Options{Directory: b.TempDir(), ShardCount: 256, Catalog: log.catalog})
	assertion.RequireNoError(b, err)
	defer func() { assertion.RequireNoError(b, s.Close()) }()
	for item := range uint32(log.ItemCount) {
		if log.holdsEntity(workload.AppendID(nil, workload.ItemPrefix, item)) {
			log.queueOp(&workload.Op{Kind: workload.OpUpload, Entity: item, ID: uuid.Must(uuid.NewV7())})
		}
	}
	measurePhase(b, "import", func() int {
		defer waitForCompactions(b, s)
		count, err := log.applyQueued(s.Apply)
		assertion.RequireNoError(b, err)
		return count
	})
	measurePhase(b, "export", func() int {
		var page []byte
		for position := (query.ExportPosition{}); int(position.Shard) < *heldShardsFlag; {
			page, position, err = s.AppendExportPage(page[:0], 0, position, 1<<20)
			assertion.RequireNoError(b, err)
		}
		return s.CountEntities()
	})
}
