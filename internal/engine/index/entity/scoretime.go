package entity

import (
	"encoding/binary"

	"github.com/feeddb/feeddb/internal/model/schema"
)

// Few timestamps have a score time (see schema.Value.WithScoreTime), so it is a value of the record, not a word of every row.

// scoreTimeFlag marks the word of a timestamp that has a score time. Such a timestamp is after 1970 and
// before the year 10000, so the highest bit of its key is set and the next one is free.
const scoreTimeFlag = 1 << 62

func extractScoreTimeFlag(word uint64) uint64 { return word & (word >> 1) & scoreTimeFlag }

// ScoreTime returns the Unix microseconds with which a timestamp field scores, or 0 if it is absent.
// The caller read row within its current epoch, or holds the entity's lock.
func (f *Field) ScoreTime(row *Row) int64 {
	if extractScoreTimeFlag(row.Words[f.Position]) == 0 {
		return f.Int64(row.Words)
	}
	body, _ := Record(f.arena.resolve(row.Record)).Body(f.scoreTime)
	return int64(binary.LittleEndian.Uint64(body))
}

// getRecordBody returns the part of values[id] that is stored in the record.
func getRecordBody(values []schema.Value, id int) (body []byte, present bool) {
	switch {
	case id >= len(values) || values[id].IsAbsent():
		return nil, false
	case values[id].IsTimestamp():
		_, scoreTime := values[id].CutScoreTime()
		return scoreTime, len(scoreTime) > 0
	default:
		return values[id].Bytes(), true
	}
}
