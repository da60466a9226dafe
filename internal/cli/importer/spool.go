package importer

import (
	"encoding/gob"
	"errors"
	"io"
	"math"
	"os"

	"github.com/feeddb/feeddb/api"
)

// rowSpool is a queue of batches in a temporary file. All writes precede the first read.
type rowSpool struct {
	*os.File
	encoder *gob.Encoder
	decoder *gob.Decoder
}

type spooledRow struct {
	Line        int
	Cells       []spooledCell
	SyntaxError string
}

type spooledCell struct {
	Column, Text string
	Kind         cellKind
	IsQuoted     bool
	Backslashes  backslashState
}

// createRowSpool unlinks the file at once, so that no exit leaves it behind.
func createRowSpool() (*rowSpool, error) {
	file, err := os.CreateTemp("", "feeddb-import-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name())
	return &rowSpool{file, gob.NewEncoder(file), gob.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64))}, nil
}

// writeBatch takes bound rows, and leaves out their skipped columns.
func (s *rowSpool) writeBatch(rows []row) error {
	batch := make([]spooledRow, len(rows))
	for index, input := range rows {
		if batch[index].Line = input.line; input.syntaxError != nil {
			batch[index].SyntaxError = input.syntaxError.Error()
		}
		for _, value := range input.cells {
			if value.isID || value.field != "" || value.column == api.ExportVisibleKey {
				batch[index].Cells = append(batch[index].Cells, spooledCell{value.column, value.text, value.kind, value.isQuoted, value.backslashes})
			}
		}
	}
	return s.encoder.Encode(batch)
}

// readBatch returns unbound rows, or io.EOF.
func (s *rowSpool) readBatch() ([]row, error) {
	var batch []spooledRow
	err := s.decoder.Decode(&batch)
	rows := make([]row, len(batch))
	for index, input := range batch {
		if rows[index].line = input.Line; input.SyntaxError != "" {
			rows[index].syntaxError = errors.New(input.SyntaxError)
		}
		for _, value := range input.Cells {
			rows[index].cells = append(rows[index].cells, cell{column: value.Column, text: value.Text, kind: value.Kind, isQuoted: value.IsQuoted, backslashes: value.Backslashes})
		}
	}
	return rows, err
}
