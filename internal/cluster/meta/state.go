// Package meta distributes the cluster's metadata: the schema catalog and the shard map.
//
// The voters (package voter) agree on each version of the State. Every node keeps the newest
// State that it has seen in a Cache on disk, so queries and writes never wait for the voters.
package meta

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	stateFormatVersion = 1
	// maxStateBytes exceeds the JSON size of a catalog at its limits plus a map of 10,000 nodes.
	maxStateBytes = 256 << 20
)

// State is one committed version of the metadata. It is immutable.
type State struct {
	// Version rises with every change to another field. A node may skip versions.
	Version uint64          `json:"version"`
	Catalog *schema.Catalog `json:"catalog"`
	Map     *shardmap.Map   `json:"map"`
	Changes *changeHistory  `json:"changes,omitempty"`

	RestoreStage RestoreStage `json:"restore_stage,omitempty"`
}

// getVersion returns 0 for the nil State of a node that has not heard from the cluster.
func (s *State) getVersion() uint64 {
	if s == nil {
		return 0
	}
	return s.Version
}

func (s *State) encode() ([]byte, error) {
	text, err := json.Marshal(s)
	if err != nil {
		return nil, fmt.Errorf("encode metadata version %d: %w", s.Version, err)
	}
	return append([]byte{stateFormatVersion}, s2.Encode(nil, text)...), nil
}

func decodeState(data []byte) (*State, error) {
	if len(data) == 0 || data[0] != stateFormatVersion {
		return nil, fmt.Errorf("%w: metadata does not start with format version %d", codec.ErrMalformed, stateFormatVersion)
	}
	if size, err := s2.DecodedLen(data[1:]); err != nil || size > maxStateBytes {
		return nil, fmt.Errorf("%w: metadata size is invalid or above %d bytes", codec.ErrMalformed, maxStateBytes)
	}
	text, err := s2.Decode(nil, data[1:])
	if err != nil {
		return nil, fmt.Errorf("%w: decompress metadata: %w", codec.ErrMalformed, err)
	}
	var state State
	if err := json.Unmarshal(text, &state); err != nil {
		return nil, fmt.Errorf("%w: parse metadata: %w", codec.ErrMalformed, err)
	}
	if state.Catalog == nil || state.Map == nil || slices.Contains(state.Catalog.Collections, nil) {
		return nil, fmt.Errorf("%w: metadata version %d has a null catalog, collection or map", codec.ErrMalformed, state.Version)
	}
	return &state, nil
}
