package voter

import (
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const envelopeFormatVersion = 1

type messageKind uint8

const (
	kindHandshake      messageKind = iota // No payload; it delivers the sender's token.
	kindRecordRequest                     // No payload.
	kindRecord                            // The sender's record.
	kindRaft                              // A raftpb.Message.
	kindTermRequest                       // The term to which an unfenced receiver must move.
	kindUnfencedRecord                    // The sender's record, in answer to kindTermRequest.
)

// link discards the delayed messages of a peer's earlier incarnations, whose votes and
// acknowledgements the peer may have forgotten.
//
// A message is admitted only if it echoes localToken, which is drawn again whenever the peer's
// incarnation changes. Invariant: once a message of one incarnation has been admitted, no message
// from an earlier incarnation is, nor any that was addressed to an earlier incarnation of this voter.
type link struct {
	peerIncarnation uint64
	localToken      uint64
	peerToken       uint64
}

type envelope struct {
	kind        messageKind
	incarnation uint64
	token       uint64 // The sender's localToken.
	echo        uint64 // The sender's peerToken.
	payload     []byte
}

func (e envelope) encode() []byte {
	buffer := []byte{envelopeFormatVersion, byte(e.kind)}
	for _, field := range []uint64{e.incarnation, e.token, e.echo} {
		buffer = codec.AppendUint64(buffer, field)
	}
	return append(buffer, e.payload...)
}

func decodeEnvelope(body []byte) (envelope, error) {
	reader := codec.NewReader(body)
	if version := reader.Byte(); version != envelopeFormatVersion {
		reader.Failf("voter message has format version %d, expected %d", version, envelopeFormatVersion)
	}
	message := envelope{kind: messageKind(reader.Byte()), incarnation: reader.Uint64(), token: reader.Uint64(), echo: reader.Uint64()}
	message.payload = reader.Raw(reader.Len())
	return message, reader.Err()
}

func (v *Voter) getLink(peer shardmap.NodeID) *link {
	if v.links[peer] == nil {
		v.links[peer] = &link{localToken: v.options.Random.Uint64()}
	}
	return v.links[peer]
}

func (v *Voter) sendMessage(to shardmap.NodeID, kind messageKind, payload []byte) {
	link := v.getLink(to)
	body := envelope{kind, v.incarnation, link.localToken, link.peerToken, payload}.encode()
	v.output.Messages = append(v.output.Messages, Message{To: to, Body: body})
}

// admitMessage reports whether the message echoes the current token. If not, it sends that token.
func (v *Voter) admitMessage(from shardmap.NodeID, message envelope) bool {
	link := v.getLink(from)
	if message.incarnation != link.peerIncarnation {
		link.peerIncarnation, link.localToken = message.incarnation, v.options.Random.Uint64()
	}
	link.peerToken = message.token
	if message.echo != link.localToken {
		v.sendMessage(from, kindHandshake, nil)
		return false
	}
	return true
}
