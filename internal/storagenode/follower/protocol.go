// Package follower mirrors the store of a storage node on another node of its region. A mirror keeps no log and is in no acknowledging pair.
// There are two kinds:
//   - A reader adds query capacity. It mirrors all of one storage node.
//   - A viewer copy lets a feed's only call go around a slow or dead node. It mirrors the viewers' collections of the shards whose log replica is on its node.
//
// The source's Outbox holds recently applied entries in memory, and the Mirror pulls them.
// Correctness does not depend on the outbox. Periodically the source sends the age of each shard's
// freshness proof with its version vector, and the mirror inherits the proof only if it has applied
// that vector. Otherwise it installs a snapshot. Each proof renews a lease, without which the mirror serves nothing.
//
// Outbox and Mirror perform no I/O, so the simulation runs them. Source and Follower drive them.
package follower

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	methodPull    = 88 // pullRequest, pullReply
	proofInterval = 250 * time.Millisecond
	// maxWaitTime is the proofInterval of 0.3.0.
	maxWaitTime = 500 * time.Millisecond
)

// pullFormat is the first byte of both messages. docs/formats/meta.md gives the layouts.
type pullFormat byte

const (
	formatReader     pullFormat = 1
	formatViewerCopy pullFormat = 2 // It needs op format 4.
)

// cursor is a position in an Outbox.
type cursor struct {
	outboxID   uint64 // Random for each start of the source, and for each Selection.
	batchIndex uint64
}

type pullRequest struct {
	format pullFormat
	// cursor also acknowledges that the mirror has processed every earlier batch.
	cursor
	// waitTime is how long the source may wait for a batch. 0 asks for proofs, which a viewer copy also gets near the end of the wait.
	waitTime time.Duration

	// The remaining fields exist only in formatViewerCopy.
	selectionKey uint64
	// positions, if not empty, makes the reply start at the first batch that continues one of them, or at cursor if that is earlier.
	positions []shardPosition
	// searchedAge, unless it is 0, limits that search to the batches of at most this age.
	searchedAge time.Duration
}

type shardPosition struct {
	shard   shard.ID
	applied stream.Vector
}

// shardProof states that a replica that has applied vector was current lag before the proof was made.
type shardProof struct {
	shard   shard.ID
	lag     time.Duration
	horizon time.Time // The source's argument to Store.Reclaim.
	vector  stream.Vector
}

// pulledEntry is an entry, and stands for the omittedCount entries before it, which are outside the Selection.
type pulledEntry struct {
	stream.Entry
	omittedCount uint64
}

// follows reports whether the entry leaves no gap after applied.
func (e *pulledEntry) follows(applied stream.Vector) bool {
	return e.Sequence <= applied.Get(e.Origin)+e.omittedCount+1
}

// continues reports whether the entry is the next one to apply.
func (e *pulledEntry) continues(applied stream.Vector) bool {
	return e.follows(applied) && e.Sequence > applied.Get(e.Origin)
}

// replyKind says how much of the outbox a reply has. In formatReader it follows from the number of proofs.
type replyKind uint8

const (
	replyComplete replyKind = iota // The entries reach the end of the outbox.
	replyProven                    // They reach the end that it had after the proofs were made. Each shard in service has a proof.
	replyPartial
)

type pullReply struct {
	format         pullFormat
	next           cursor
	catalogVersion uint64 // At least that of every entry.
	wallTime       time.Time
	kind           replyKind
	heldTime       time.Duration // From the request's arrival to the proofs. It is 0 in formatReader.
	proofs         []shardProof
	entries        []pulledEntry // On the wire they fill the rest of the message.
}

func (c cursor) appendTo(buffer []byte, format pullFormat) []byte {
	return codec.AppendUvarint(codec.AppendUint64(append(buffer, byte(format)), c.outboxID), c.batchIndex)
}

func readCursor(reader *codec.Reader) (pullFormat, cursor) {
	format := pullFormat(reader.Byte())
	if format != formatReader && format != formatViewerCopy {
		reader.Failf("pull message has format version %d, expected %d or %d", format, formatReader, formatViewerCopy)
	}
	return format, cursor{reader.Uint64(), reader.Uvarint()}
}

func (r *pullRequest) encode() []byte {
	buffer := codec.AppendUvarint(r.appendTo(nil, r.format), r.waitTime)
	if r.format == formatReader {
		return buffer
	}
	buffer = codec.AppendUvarint(codec.AppendVarint(codec.AppendUint64(buffer, r.selectionKey), r.searchedAge), len(r.positions))
	for _, position := range r.positions {
		buffer = position.applied.AppendTo(codec.AppendUvarint(buffer, position.shard))
	}
	return buffer
}

func decodePullRequest(body []byte) (request pullRequest, _ error) {
	reader := codec.NewReader(body)
	request.format, request.cursor = readCursor(reader)
	request.waitTime = time.Duration(reader.Bounded(int(maxWaitTime)))
	if request.format == formatViewerCopy {
		request.selectionKey, request.searchedAge = reader.Uint64(), time.Duration(reader.Varint())
		for range reader.Count(2) {
			request.positions = append(request.positions, shardPosition{shard.ReadID(reader), stream.ReadVector(reader)})
		}
	}
	return request, reader.Finish()
}

// encodeHeader encodes everything but the entries.
func (r *pullReply) encodeHeader() []byte {
	buffer := codec.AppendVarint(codec.AppendUvarint(r.next.appendTo(nil, r.format), r.catalogVersion), r.wallTime.UnixMicro())
	if r.format == formatViewerCopy {
		buffer = codec.AppendUvarint(append(buffer, byte(r.kind)), r.heldTime)
	}
	buffer = codec.AppendUvarint(buffer, len(r.proofs))
	for _, proof := range r.proofs {
		buffer = codec.AppendVarint(codec.AppendUvarint(buffer, proof.shard), proof.lag)
		buffer = proof.vector.AppendTo(codec.AppendVarint(buffer, proof.horizon.UnixMilli()))
	}
	return buffer
}

func (e *pulledEntry) appendTo(buffer []byte, format pullFormat) []byte {
	buffer = codec.AppendUvarint(codec.AppendUint64(codec.AppendUvarint(buffer, e.Shard), e.Origin), e.Sequence)
	buffer = codec.AppendBytes(codec.AppendUint64(buffer, e.Timestamp), e.Payload)
	if format == formatViewerCopy {
		buffer = codec.AppendUvarint(buffer, e.omittedCount)
	}
	return buffer
}

func readEntry(reader *codec.Reader, format pullFormat) (entry pulledEntry) {
	entry.Entry = stream.Entry{
		Shard: shard.ReadID(reader), Origin: stream.Origin(reader.Uint64()), Sequence: reader.Uvarint(), Timestamp: hlc.Timestamp(reader.Uint64()), Payload: reader.Bytes(),
	}
	if format == formatViewerCopy {
		entry.omittedCount = reader.Uvarint()
	}
	return entry
}

// decode reuses the receiver's slices. The entries alias body.
func (r *pullReply) decode(body []byte) error {
	reader := codec.NewReader(body)
	*r = pullReply{proofs: r.proofs[:0], entries: r.entries[:0]}
	r.format, r.next = readCursor(reader)
	r.catalogVersion, r.wallTime = reader.Uvarint(), time.UnixMicro(reader.Varint())
	if r.format == formatViewerCopy {
		r.kind, r.heldTime = replyKind(reader.Bounded(int(replyPartial))), time.Duration(reader.Bounded(int(maxWaitTime)))
	}
	for range reader.Count(4) {
		r.proofs = append(r.proofs, shardProof{shard.ReadID(reader), time.Duration(reader.Varint()), time.UnixMilli(reader.Varint()), stream.ReadVector(reader)})
	}
	if r.format == formatReader && len(r.proofs) > 0 {
		r.kind = replyProven
	}
	for reader.Len() > 0 {
		r.entries = append(r.entries, readEntry(reader, r.format))
	}
	return reader.Finish()
}
