package meta

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func newTestState(version uint64) *State {
	return &State{Version: version, Catalog: &schema.Catalog{}, Map: &shardmap.Map{Epoch: 1}}
}

func openTestCache(t *testing.T, directory string) *Cache {
	t.Helper()
	cache, err := OpenCache(CacheOptions{Directory: directory})
	assertion.RequireNoError(t, err)
	return cache
}

func TestSubscribersRunAfterDiskAndBeforeCurrent(t *testing.T) {
	directory := t.TempDir()
	cache := openTestCache(t, directory)
	var versions []uint64
	cache.Subscribe(func(state *State) {
		versions = append(versions, state.Version)
		if saved := openTestCache(t, directory).Current().getVersion(); saved != state.Version || cache.Current() == state {
			t.Errorf("in the callback for version %d: disk has %d, Current has %d", state.Version, saved, cache.Current().getVersion())
		}
	})
	for _, version := range []uint64{1, 3, 2, 3, 4} {
		assertion.RequireNoError(t, cache.Install(newTestState(version)))
	}
	if expected := []uint64{1, 3, 4}; !slices.Equal(versions, expected) {
		t.Errorf("versions = %v, expected %v", versions, expected)
	}
}

func TestCorruptCacheOpensEmpty(t *testing.T) {
	directory := t.TempDir()
	assertion.RequireNoError(t, openTestCache(t, directory).Install(newTestState(1)))
	path := filepath.Join(directory, stateFileName)
	original, err := os.ReadFile(path)
	assertion.RequireNoError(t, err)
	for offset := range original {
		flipped := slices.Clone(original)
		flipped[offset] ^= 4
		for _, data := range [][]byte{flipped, original[:offset]} {
			assertion.RequireNoError(t, os.WriteFile(path, data, 0o600))
			if state := openTestCache(t, directory).Current(); state != nil {
				t.Fatalf("damage at offset %d: Current() = %+v, expected nil", offset, state)
			}
		}
	}
}

func FuzzDecoders(f *testing.F) {
	data, err := newTestState(1).encode()
	assertion.RequireNoError(f, err)
	f.Add(data)
	f.Add(encodeFile(data))
	f.Fuzz(func(t *testing.T, data []byte) {
		if payload, err := decodeFile(data); err == nil && !bytes.Equal(encodeFile(payload), data) {
			t.Errorf("file %x encodes back to %x", data, encodeFile(payload))
		}
		if state, err := decodeState(data); err == nil && (state.Catalog == nil || state.Map == nil) {
			t.Errorf("state %x decodes to %+v", data, state)
		}
	})
}

func TestRefreshIsDeduplicatedBySource(t *testing.T) {
	cache := openTestCache(t, t.TempDir())
	for _, source := range []shardmap.NodeID{"silent", "silent", "router", "silent"} {
		cache.Refresh(source)
	}
	if count := len(cache.refreshRequests); count != 2 {
		t.Errorf("%d refreshes are queued, expected one for each of the 2 sources", count)
	}
}
