package importer

import (
	"io"
	"slices"

	"github.com/feeddb/feeddb/api"
)

const (
	maxBatchRows      = api.MaxIncrementsIDs
	maxBatchBytes     = 4 << 20
	cellOverheadBytes = 80
)

// rowBatch is a run of rows that own their cells. The first batch of a file is its sample.
type rowBatch struct {
	rows []row
	// increments receives the result of the batch's lookup. It is nil if the batch needs none.
	increments chan incrementsResult
}

func (b *rowBatch) isReady() bool { return b.increments == nil || len(b.increments) > 0 }

// readBatch returns the next rows. An error, such as io.EOF, applies to the row after them.
func (s *source) readBatch() (rows []row, err error) {
	rows = make([]row, 0, maxBatchRows)
	for byteCount := 0; len(rows) < maxBatchRows && byteCount < maxBatchBytes; {
		input, err := s.readRow()
		if err != nil {
			return rows, err
		}
		input.cells = slices.Clone(input.cells)
		rows, byteCount = append(rows, input), byteCount+input.estimateBytes()
	}
	return rows, nil
}

func ignoreEOF(err error) error {
	if err == io.EOF {
		return nil
	}
	return err
}

func (r *row) estimateBytes() int {
	byteCount := cellOverheadBytes
	for index := range r.cells {
		byteCount += cellOverheadBytes + len(r.cells[index].text)
	}
	return byteCount
}
