// Package follower adds query capacity with reader nodes, each of which mirrors the store of one
// storage node of its region, its source. A reader keeps no log and is in no acknowledging pair.
//
// The source's Outbox holds recently applied entries in memory, and the reader's Follower pulls them.
// Correctness does not depend on the outbox. Periodically the source sends the age of each shard's
// freshness proof with its version vector, and the reader inherits the proof only if it has applied
// that vector. Otherwise it installs a snapshot.
package follower

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	methodPull        = 88 // pullRequest, pullReply
	pullFormatVersion = 1
	proofInterval     = 250 * time.Millisecond
	// maxWaitTime is the proofInterval of 0.3.0.
	maxWaitTime = 500 * time.Millisecond
)

// cursor is a position in an Outbox.
type cursor struct {
	outboxID   uint64 // Random for each start of the source.
	batchIndex uint64
}

type pullRequest struct {
	// cursor also acknowledges that the reader has processed every earlier batch.
	cursor
	// waitTime is how long the source may wait for a batch. 0 asks for proofs.
	waitTime time.Duration
}

// shardProof states that a replica that has applied vector was current lag before the proof was made.
type shardProof struct {
	shard   shard.ID
	lag     time.Duration
	horizon time.Time // The source's argument to Store.Reclaim.
	vector  stream.Vector
}

type pullReply struct {
	next           cursor
	catalogVersion uint64 // At least that of every entry.
	wallTime       time.Time
	// proofs is set only if entries reach the end that the outbox had after the proofs were made.
	proofs  []shardProof
	entries []stream.Entry // On the wire they fill the rest of the message.
}

func (c cursor) appendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUint64(append(buffer, pullFormatVersion), c.outboxID), c.batchIndex)
}

func readCursor(reader *codec.Reader) cursor {
	if version := reader.Byte(); version != pullFormatVersion {
		reader.Failf("pull message has format version %d, expected %d", version, pullFormatVersion)
	}
	return cursor{reader.Uint64(), reader.Uvarint()}
}

func (r pullRequest) encode() []byte { return codec.AppendUvarint(r.appendTo(nil), r.waitTime) }

func decodePullRequest(body []byte) (pullRequest, error) {
	reader := codec.NewReader(body)
	request := pullRequest{readCursor(reader), time.Duration(reader.Bounded(int(maxWaitTime)))}
	return request, reader.Finish()
}

// encodeHeader encodes everything but the entries.
func (r *pullReply) encodeHeader() []byte {
	buffer := codec.AppendVarint(codec.AppendUvarint(r.next.appendTo(nil), r.catalogVersion), r.wallTime.UnixMicro())
	buffer = codec.AppendUvarint(buffer, len(r.proofs))
	for _, proof := range r.proofs {
		buffer = codec.AppendVarint(codec.AppendUvarint(buffer, proof.shard), proof.lag)
		buffer = proof.vector.AppendTo(codec.AppendVarint(buffer, proof.horizon.UnixMilli()))
	}
	return buffer
}

func appendEntry(buffer []byte, entry *stream.Entry) []byte {
	buffer = codec.AppendUvarint(codec.AppendUint64(codec.AppendUvarint(buffer, entry.Shard), entry.Origin), entry.Sequence)
	return codec.AppendBytes(codec.AppendUint64(buffer, entry.Timestamp), entry.Payload)
}

// decode reuses the receiver's slices. The entries alias body.
func (r *pullReply) decode(body []byte) error {
	reader := codec.NewReader(body)
	*r = pullReply{readCursor(reader), reader.Uvarint(), time.UnixMicro(reader.Varint()), r.proofs[:0], r.entries[:0]}
	for range reader.Count(4) {
		r.proofs = append(r.proofs, shardProof{shard.ReadID(reader), time.Duration(reader.Varint()), time.UnixMilli(reader.Varint()), stream.ReadVector(reader)})
	}
	for reader.Len() > 0 {
		r.entries = append(r.entries, stream.Entry{
			Shard: shard.ReadID(reader), Origin: stream.Origin(reader.Uint64()), Sequence: reader.Uvarint(), Timestamp: hlc.Timestamp(reader.Uint64()), Payload: reader.Bytes(),
		})
	}
	return reader.Finish()
}
