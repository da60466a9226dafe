package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

const (
	protocolMagic    = "feeddb"
	protocolVersion  = 1
	maxHelloSize     = 4096
	readBufferSize   = 64 << 10
	handshakeTimeout = 5 * time.Second
)

// hello is the body of a connection's first frame.
type hello struct {
	cluster    string
	from       shardmap.NodeID
	fromRegion string
	to         shardmap.NodeID
	class      Class
}

func (h hello) encode() []byte {
	buffer := codec.AppendUvarint([]byte(protocolMagic), protocolVersion)
	for _, text := range []string{h.cluster, string(h.from), h.fromRegion, string(h.to)} {
		buffer = codec.AppendBytes(buffer, text)
	}
	return codec.AppendUvarint(buffer, h.class)
}

func decodeHello(body []byte) (hello, error) {
	reader := codec.NewReader(body)
	if magic := reader.Raw(len(protocolMagic)); string(magic) != protocolMagic {
		reader.Failf("hello starts with %q, expected %q", magic, protocolMagic)
	}
	if version := reader.Uvarint(); version != protocolVersion {
		reader.Failf("protocol version is %d, expected %d", version, protocolVersion)
	}
	decoded := hello{
		cluster:    reader.Text(),
		from:       shardmap.NodeID(reader.Text()),
		fromRegion: reader.Text(),
		to:         shardmap.NodeID(reader.Text()),
		class:      Class(reader.Bounded(int(classCount) - 1)),
	}
	return decoded, reader.Finish()
}

// movableSocket lets a connection move to a loop below its TLS state.
type movableSocket struct{ eventloop.Conn }

// session is a socket with what its handshake established.
type session struct {
	socket                 *movableSocket
	stream                 net.Conn // socket, or TLS over it.
	reader                 *bufio.Reader
	readerTask, writerTask *eventloop.Task
	hello                  hello
	link                   *fault.Link
	peer                   Identity
}

// newSession takes ownership of socket, and closes it when ctx ends. loop may be nil.
func newSession(ctx context.Context, socket net.Conn, loop *eventloop.Loop) (*session, error) {
	s := &session{socket: new(movableSocket)}
	if err := s.setLoop(ctx, socket, loop); err != nil {
		return nil, err
	}
	s.stream, s.reader = s.socket, bufio.NewReaderSize(s.socket, readBufferSize)
	return s, s.socket.SetDeadline(time.Now().Add(handshakeTimeout))
}

// setLoop moves a session that is not running, and not on a loop, to loop.
func (s *session) setLoop(ctx context.Context, socket net.Conn, loop *eventloop.Loop) error {
	s.readerTask, s.writerTask = loop.NewTask(), loop.NewFlushTask()
	adopted, err := loop.Adopt(socket.(*net.TCPConn), s.readerTask, s.writerTask)
	if err != nil {
		return err
	}
	s.socket.Conn = adopted
	context.AfterFunc(ctx, func() { _ = adopted.Close() })
	return nil
}

func (s *session) useTLS(stream *tls.Conn) {
	s.stream = stream
	s.reader.Reset(stream)
}

func (s *session) writeAll(data []byte) error {
	if _, err := s.stream.Write(data); err != nil {
		return err
	}
	return s.socket.Flush()
}

// writeHandshakeFrame writes directly to the socket, unless an injected partition outlasts the handshake.
func (s *session) writeHandshakeFrame(ctx context.Context, outgoing frame) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if !s.link.WaitUntilOpen(ctx.Done()) {
		return os.ErrDeadlineExceeded
	}
	return s.writeAll(outgoing.appendTo(nil))
}

func (t *Transport) getTLS() *tls.Config {
	if t.options.GetTLS == nil {
		return nil
	}
	return t.options.GetTLS()
}

// dialSession connects to a peer. The socket closes when ctx ends, also after an error.
func (t *Transport) dialSession(ctx context.Context, to shardmap.NodeID, class Class) (*session, error) {
	node, found := t.options.Resolve(to)
	if !found {
		return nil, errors.New("the node has no known address")
	}
	node.ID = to
	dialed, err := t.dialNode(ctx, node, class)
	if err != nil {
		return nil, err
	}
	return dialed, t.checkCluster(to, &dialed.peer)
}

// dialNode is dialSession for a given address, without the check of the peer's cluster id.
func (t *Transport) dialNode(ctx context.Context, node shardmap.Node, class Class) (*session, error) {
	self, to := t.options.Self, node.ID
	link := t.options.Faults.NewLink(node)
	socket, err := dialSocket(ctx, node.Address, link, net.DefaultResolver.LookupHost)
	if err != nil {
		return nil, err
	}
	var loop *eventloop.Loop
	switch class {
	case ClassQuery, ClassWrite:
		loop = t.options.Loop
	case ClassReplication:
		loop = t.options.StorageLoop
	}
	dialed, err := newSession(ctx, socket, loop)
	if err != nil {
		return nil, err
	}
	if config := t.getTLS(); config != nil {
		config = config.Clone()
		config.ServerName = string(to)
		dialed.useTLS(tls.Client(dialed.socket, config))
	}
	dialed.link = link
	dialed.hello = hello{cluster: t.options.Cluster, from: self.ID, fromRegion: self.Region, to: to, class: class}
	if err := t.exchangeHello(ctx, dialed); err != nil {
		return nil, fmt.Errorf("handshake with %s: %w", node.Address, err)
	}
	return dialed, dialed.socket.SetDeadline(time.Time{})
}

func (t *Transport) exchangeHello(ctx context.Context, s *session) error {
	if err := s.writeHandshakeFrame(ctx, frame{kind: kindHello, body: s.hello.encode()}); err != nil {
		return err
	}
	answer, err := readFrame(s.reader, 2*maxHelloSize)
	if err != nil {
		return err
	}
	if answer.kind != kindReply {
		return fmt.Errorf("refused: %s", answer.body)
	}
	return t.identifyListener(s, answer.body)
}

// acceptSession answers a peer's handshake. The socket closes when ctx ends, also after an error.
func (t *Transport) acceptSession(ctx context.Context, socket net.Conn) (*session, error) {
	accepted, err := newSession(ctx, socket, nil)
	if err != nil {
		return nil, err
	}
	if config := t.getTLS(); config != nil {
		accepted.useTLS(tls.Server(accepted.socket, config))
	}
	first, err := readFrame(accepted.reader, maxHelloSize)
	if err != nil {
		return nil, err
	}
	accepted.hello, err = t.verifyHello(first, accepted.stream)
	if err != nil {
		return nil, errors.Join(err, accepted.writeHandshakeFrame(ctx, frame{kind: kindRefusal, body: []byte(err.Error())}))
	}
	accepted.link = t.options.Faults.NewLink(shardmap.Node{ID: accepted.hello.from, Region: accepted.hello.fromRegion})
	reply := frame{kind: kindReply}
	if t.options.GetIdentity != nil {
		reply.body = t.options.GetIdentity().encode()
	}
	if err := accepted.writeHandshakeFrame(ctx, reply); err != nil {
		return nil, err
	}
	if class := accepted.hello.class; t.options.StorageLoop != nil && (class == ClassWrite || class == ClassReplication) {
		if err := accepted.setLoop(ctx, socket, t.options.StorageLoop); err != nil {
			return nil, err
		}
	}
	return accepted, accepted.socket.SetDeadline(time.Time{})
}

func (t *Transport) verifyHello(first frame, socket net.Conn) (hello, error) {
	received, err := decodeHello(first.body)
	switch {
	case first.kind != kindHello:
		return hello{}, newFrameKindError(first.kind)
	case err != nil:
		return hello{}, err
	case received.cluster != t.options.Cluster:
		return hello{}, fmt.Errorf("the listener belongs to cluster %q, not %q", t.options.Cluster, received.cluster)
	case received.to != t.options.Self.ID:
		return hello{}, fmt.Errorf("the listener is node %q, not %q", t.options.Self.ID, received.to)
	}
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		chains := secured.ConnectionState().VerifiedChains
		if len(chains) == 0 || chains[0][0].VerifyHostname(string(received.from)) != nil {
			return hello{}, fmt.Errorf("the client certificate is not valid for node %q", received.from)
		}
	}
	return received, nil
}
