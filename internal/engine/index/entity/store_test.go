package entity

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/feeddb/feeddb/internal/model/shard"
)

func putID(store *Store, id []byte) Reference {
	handle := store.Lock(id)
	defer handle.Unlock()
	if !handle.Exists {
		handle.AllocateSlot()
	}
	handle.Replace(store.Layout(), nil, handle.StoreRecord(store.Layout().Encode(nil, nil, id, nil)))
	return store.Layout().LoadReference(handle.Slot)
}

func TestIDsSurvivePageSplitsAndRemovals(t *testing.T) {
	store := NewStore(nil, shard.Hasher{ShardCount: 1}, t.TempDir())
	defer store.Free()
	random, exists := rand.New(rand.NewPCG(1, 1)), make([]bool, 500_000)
	expectedLength := 0
	for range 2 * len(exists) {
		number := random.IntN(len(exists))
		id := strconv.AppendInt(nil, int64(number), 10)
		handle := store.Lock(id)
		if handle.Exists != exists[number] || (handle.Exists && string(store.Record(store.Layout().LoadReference(handle.Slot)).ID()) != string(id)) {
			t.Fatalf("id %s: exists = %t in slot %d, expected %t", id, handle.Exists, handle.Slot, exists[number])
		}
		if handle.Exists && random.IntN(4) == 0 {
			handle.Remove()
			handle.Unlock()
			exists[number], expectedLength = false, expectedLength-1
			continue
		}
		handle.Unlock()
		if !exists[number] {
			putID(store, id)
			exists[number], expectedLength = true, expectedLength+1
		}
	}
	if store.Len() != expectedLength {
		t.Errorf("Len() = %d, expected %d", store.Len(), expectedLength)
	}
}

func TestRecordIsReusedOnlyAfterItsReadersExit(t *testing.T) {
	store := NewStore(nil, shard.Hasher{ShardCount: 1}, t.TempDir())
	defer store.Free()
	for _, id := range [][]byte{[]byte("small"), append(make([]byte, 2*maxSmallBytes), "large"...)} {
		epoch := store.Epochs.Enter()
		used := map[Reference]bool{}
		for range 10 {
			used[putID(store, id)] = true
		}
		for reference := range used {
			if len(used) != 10 || string(store.Record(reference).ID()) != string(id) {
				t.Fatalf("a record of %d bytes was freed within the epoch of a reader", reference.Size())
			}
		}
		store.Epochs.Exit(epoch)
		store.WaitForWriters()
		for range 100 {
			if reference := putID(store, id); !used[reference] {
				t.Fatalf("a record of %d bytes got new memory, expected a freed record", reference.Size())
			}
		}
	}
}
