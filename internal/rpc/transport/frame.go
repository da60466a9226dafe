package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
)

// MaxBodySize is the largest body of a message, call or reply, in bytes.
const MaxBodySize = 128 << 20

const headerSize = 22

type frameKind uint8

const (
	kindHello     frameKind = iota + 1 // The dialer's first frame, and its second, which holds its Identity.
	kindMessage                        // One-way.
	kindCall                           // Answered by one of the next three kinds.
	kindReply                          // Also accepts a hello.
	kindError                          // The body is the handler's error text.
	kindRefusal                        // No handler ran; the body is the reason. Also refuses a hello.
	kindHeartbeat                      // Shows the dialer that its frames arrive, and the listener the dialer's clock.
	kindTicket                         // Stands for a large reply.
	kindPart                           // Part of the answer to a call. Further parts follow.
	kindLastPart                       // Ends a call like a reply.
)

type frame struct {
	kind   frameKind
	method Method
	callID uint64
	// sendTime is the dialer's readClock when it accepted the frame, and 0 in the other direction.
	sendTime time.Duration
	body     []byte
	// buffer, if not nil, belongs to the frame. In an outgoing one it has room for the header, and then holds body.
	buffer []byte
	onSent func() // If not nil, it is called once buffer is written or discarded.
}

// notifyDiscarded must be called for a frame that is never queued.
func (f frame) notifyDiscarded() {
	if f.onSent != nil {
		f.onSent()
	}
}

// copyLargeBody makes the frame own a large body, so that no mutex is held while that is copied.
func (f *frame) copyLargeBody() {
	if len(f.body) > maxBatchSize && len(f.body) <= MaxBodySize && f.buffer == nil {
		f.buffer = codec.AppendRaw(allocateBuffer(f.size())[:headerSize], f.body)
		f.body = f.buffer[headerSize:]
	}
}

func (f frame) size() int { return headerSize + len(f.body) }

func (f frame) appendTo(buffer []byte) []byte { return codec.AppendRaw(f.appendHeader(buffer), f.body) }

func (f *frame) appendHeader(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(f.body)))
	buffer = append(buffer, byte(f.kind), f.method)
	return codec.AppendUint64(codec.AppendUint64(buffer, f.callID), uint64(f.sendTime))
}

func (k frameKind) isPart() bool { return k == kindPart || k == kindLastPart }

// readFrame reads one frame. The caller owns its body, but that of a part is valid only until the next read of reader.
func readFrame(reader *bufio.Reader, maxBodySize uint32) (frame, error) {
	header, err := reader.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	bodySize := binary.LittleEndian.Uint32(header)
	decoded := frame{kind: frameKind(header[4]), method: header[5], callID: binary.LittleEndian.Uint64(header[6:])}
	decoded.sendTime = time.Duration(binary.LittleEndian.Uint64(header[14:]))
	if decoded.kind < kindHello || decoded.kind > kindLastPart {
		return frame{}, newFrameKindError(decoded.kind)
	}
	if bodySize > maxBodySize {
		return frame{}, fmt.Errorf("%w: frame body of %d bytes exceeds the limit of %d", codec.ErrMalformed, bodySize, maxBodySize)
	}
	_, _ = reader.Discard(headerSize) // Cannot fail after Peek.
	switch {
	case decoded.kind.isPart() && int(bodySize) <= reader.Size():
		decoded.body, err = reader.Peek(int(bodySize))
		_, _ = reader.Discard(len(decoded.body))
		return decoded, err
	case bodySize == 0:
		decoded.body = []byte{}
	default:
		decoded.body = allocateBuffer(int(bodySize))
		if decoded.kind.isPart() {
			decoded.buffer = decoded.body
		}
	}
	_, err = io.ReadFull(reader, decoded.body)
	return decoded, err
}

// peekBodySize waits for the next frame's header.
func peekBodySize(reader *bufio.Reader) (uint32, error) {
	header, err := reader.Peek(headerSize)
	if err != nil {
		return 0, err
	}
	return binary.LittleEndian.Uint32(header), nil
}

// hasBufferedFrame reports whether readFrame would return without reading from the socket.
func hasBufferedFrame(reader *bufio.Reader) bool {
	if reader.Buffered() < headerSize {
		return false
	}
	bodySize, _ := peekBodySize(reader)
	return uint32(reader.Buffered()-headerSize) >= bodySize
}

func newFrameKindError(kind frameKind) error {
	return fmt.Errorf("%w: unexpected frame kind %d", codec.ErrMalformed, kind)
}

func checkBodySize(body []byte) error {
	if len(body) > MaxBodySize {
		return fmt.Errorf("body of %d bytes exceeds the limit of %d", len(body), MaxBodySize)
	}
	return nil
}
