package client

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	mathrand "math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
)

// opIDSuffixBytes is the size of an op id without its time.
const opIDSuffixBytes = 10

// NewOpID returns a random UUIDv7 with the current time.
func NewOpID() string {
	var random [opIDSuffixBytes]byte
	rand.Read(random[:])
	return formatOpID(time.Now(), random[:])
}

// assignedSuffix ends every op id that a Write or a Writer of this process has assigned, as opposed to one of a caller or a Batch.
// assignedStart plus assignedCount makes them distinct.
var (
	assignedSuffix = mathrand.Uint32()
	assignedStart  = mathrand.Uint64()
	assignedCount  atomic.Uint64
)

func newAssignedOpID(now time.Time) string {
	number := assignedStart + assignedCount.Add(1)
	suffix := [opIDSuffixBytes]byte{byte(number >> 38), byte(number >> 30)} // formatOpID keeps the low 42 bits of number.
	binary.BigEndian.PutUint32(suffix[2:], uint32(number))
	binary.BigEndian.PutUint32(suffix[6:], assignedSuffix)
	return formatOpID(now, suffix[:])
}

func isAssignedOpID(opID string) bool {
	parsed, err := uuid.Parse(opID)
	return err == nil && binary.BigEndian.Uint32(parsed[12:]) == assignedSuffix
}

// DeriveOpID returns the UUIDv7 of an event, so that a replay of the event counts once.
// The key identifies the event, for example "views/3/1042" for a topic, partition and offset.
// The eventTime must be stored with the event, not read from the clock on delivery.
// The other clients derive the same id.
func DeriveOpID(eventTime time.Time, key string) string {
	digest := sha256.Sum256([]byte(key))
	return formatOpID(eventTime, digest[:])
}

// formatOpID joins 48 bits of Unix milliseconds and the first 80 bits of suffix,
// of which the version and the variant overwrite 6.
func formatOpID(timestamp time.Time, suffix []byte) string {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(timestamp.UnixMilli())<<16)
	copy(id[6:], suffix)
	id[6] = 0x70 | id[6]&0x0f
	id[8] = 0x80 | id[8]&0x3f
	return id.String()
}
