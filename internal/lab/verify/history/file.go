package history

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

const formatVersion = 1

// Header is the first line of a history.
type Header struct {
	FormatVersion int    `json:"format_version"`
	Seed          uint64 `json:"seed"`
	// StartTime is the wall time at which the clock of the events is 0.
	StartTime  time.Time `json:"start_time"`
	ShardCount int       `json:"shard_count"`
	// Regions lists the regions of the routers that were called.
	Regions []string `json:"regions"`
}

// History is a decoded file.
type History struct {
	Header
	Events []Event // In ascending order of Start.
}

// Recorder appends events to a file. It is safe for concurrent use.
type Recorder struct {
	origin time.Time

	mutex      sync.Mutex // Guards the fields below.
	file       *os.File
	compressor *gzip.Writer
	err        error // The first write error.
}

// Create starts a history at path, which must not exist.
func Create(path string, header Header) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // Fails only for an invalid level.
	recorder := &Recorder{origin: time.Now(), file: file, compressor: compressor}
	header.FormatVersion, header.StartTime = formatVersion, recorder.origin
	recorder.writeLine(header)
	return recorder, nil
}

// Now returns the time on the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.origin) }

// Record appends event. Close reports a failure.
func (r *Recorder) Record(event Event) { r.writeLine(event) }

func (r *Recorder) writeLine(value any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = json.NewEncoder(r.compressor).Encode(value)
	}
}

// Close completes the file.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.compressor.Close(), r.file.Close())
}

// Decode reads what a Recorder wrote.
func Decode(input io.Reader) (*History, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	decoder, history := json.NewDecoder(decompressor), &History{}
	if err := decoder.Decode(&history.Header); err != nil {
		return nil, fmt.Errorf("line 1: %w", err)
	}
	if history.FormatVersion != formatVersion {
		return nil, fmt.Errorf("format_version is %d; expected %d", history.FormatVersion, formatVersion)
	}
	if history.ShardCount < 1 {
		return nil, fmt.Errorf("shard_count is %d; expected at least 1", history.ShardCount)
	}
	for {
		var event Event
		if err := decoder.Decode(&event); err == io.EOF {
			break
		} else if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(history.Events)+2, err)
		}
		history.Events = append(history.Events, event)
	}
	slices.SortStableFunc(history.Events, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	return history, nil
}
