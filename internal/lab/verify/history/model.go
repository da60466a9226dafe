package history

import (
	"strconv"
	"time"
)

// The fields of the entities that a history writes. They make each read reveal the exact set of ops that it reflects.
const (
	// FieldTotal is a counter. An entity's nth increment is 1 << (n * DigitBits), so digit n of the total is the
	// number of times that this op was applied, and a loss and a duplicate cannot cancel.
	FieldTotal = "total"
	// FieldRegister is a keyword. Each op that assigns it uses a value of its own, or null.
	FieldRegister = "register"
	// FieldMembers is a set.
	FieldMembers = "members"
	// FieldRecent is a set whose elements expire after RecentTTL. Each op that adds to it uses an element of its own.
	FieldRecent = "recent"
	// FieldGroup is a keyword that is constant for an entity. Every op that makes the entity visible assigns it.
	FieldGroup = "group"
	// FieldSerial is a number that is assigned with FieldGroup. It is unique, and higher for a newer entity.
	FieldSerial = "serial"
	// FieldLabel is a text that is assigned with FieldGroup. It is the FormatLabel of the serial.
	FieldLabel = "label"
	// FieldPadding is a JSON value that only takes memory.
	FieldPadding = "padding"
)

// The rank profiles.
const (
	ProfileTop    = "top"    // By FieldTotal. It is the default.
	ProfileNewest = "newest" // By FieldSerial, with the weight 1.
)

// The layout of FieldTotal.
const (
	DigitBits  = 3
	DigitCount = 20
)

// RecentTTL is the ttl of FieldRecent.
const RecentTTL = 8 * time.Second

// MaxWeight is the highest weight of FieldTotal in ProfileTop. Schema changes pick an integer from 1 to it.
const MaxWeight = 64

// StalenessBound is how far behind a shard may be without being named stale.
const StalenessBound = 5 * time.Second

// DeadlineParameter is the URL parameter that holds the deadline of an entity read.
const DeadlineParameter = "deadline_ms"

// FormatDeadline returns the query string of an entity read.
func FormatDeadline(deadlineMS int) string {
	return DeadlineParameter + "=" + strconv.Itoa(deadlineMS)
}

// FormatLabel returns one of three words.
func FormatLabel(serial int64) string { return "word" + strconv.FormatInt(serial%3, 10) }
