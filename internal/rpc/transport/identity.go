package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// ErrOtherCluster is wrapped when a peer's data is not known to be of this node's cluster.
var ErrOtherCluster = errors.New("cluster ids differ")

// ErrUnsupportedVersion is wrapped when a peer states no Identity, which versions before 0.3.0 do not.
var ErrUnsupportedVersion = errors.New("peers must run 0.3.0 or later")

// Identity is what a node states about itself in a handshake.
type Identity struct {
	// ClusterID is that of the node's data, or "" if it has none.
	ClusterID string
	// IsConfirmed is set once the node has learned from other nodes that ClusterID is that of their cluster.
	IsConfirmed bool
	// IsUndisputed is set if ClusterID is unconfirmed only because no other machine has answered.
	IsUndisputed bool
	// AcceptsUndisputed is set by a router without metadata, which can follow an undisputed id without saving it.
	AcceptsUndisputed bool
	// StateVersion is the version of the node's metadata, or 0 if it has none with ClusterID.
	StateVersion uint64
	// OpFormat is the newest format of ops that the node reads.
	OpFormat int
	// MinOpFormat is the OpFormat that the node requires of its callers. It is not sent.
	MinOpFormat int
}

func (i Identity) encode() []byte {
	var flags byte
	for bit, isSet := range []bool{i.IsConfirmed, i.IsUndisputed, i.AcceptsUndisputed} {
		if isSet {
			flags |= 1 << bit
		}
	}
	return codec.AppendUvarint(codec.AppendUvarint(append(codec.AppendBytes(nil, i.ClusterID), flags), i.OpFormat), i.StateVersion)
}

// HasDivergedFrom reports whether i has no cluster id although its metadata is as new as that of other, which has one.
// Within a cluster, every version without the id precedes every version with it.
func (i Identity) HasDivergedFrom(other Identity) bool {
	lacksID := i.ClusterID == "" && other.ClusterID != ""
	return lacksID && other.StateVersion > 0 && i.StateVersion >= other.StateVersion
}

// checkAdoption returns an error unless the node without a cluster id may adopt that of holder.
func checkAdoption(emptyID shardmap.NodeID, empty *Identity, holderID shardmap.NodeID, holder *Identity) error {
	if empty.HasDivergedFrom(*holder) {
		return fmt.Errorf("%w: node %s holds metadata of a cluster without collections, but node %s holds data of cluster %s", ErrOtherCluster, emptyID, holderID, holder.ClusterID)
	}
	if !holder.IsConfirmed && !(holder.IsUndisputed && empty.AcceptsUndisputed) {
		return fmt.Errorf("%w: node %s has no cluster id, and other nodes have not confirmed the cluster id %s of node %s", ErrOtherCluster, emptyID, holder.ClusterID, holderID)
	}
	return nil
}

// decodeIdentity ignores trailing bytes, which a later version may add.
func decodeIdentity(body []byte) (Identity, error) {
	reader := codec.NewReader(body)
	clusterID, flags := reader.Text(), reader.Byte()
	decoded := Identity{
		ClusterID: clusterID, IsConfirmed: flags&1 != 0, IsUndisputed: flags&2 != 0, AcceptsUndisputed: flags&4 != 0,
		OpFormat: int(reader.Uvarint()), StateVersion: reader.Uvarint(),
	}
	return decoded, reader.Err()
}

// QueryIdentity returns the Identity of the node at node.Address, even if it is of another cluster.
func (t *Transport) QueryIdentity(ctx context.Context, node shardmap.Node) (Identity, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialed, err := t.dialNode(ctx, node, ClassControl)
	if err != nil {
		return Identity{}, err
	}
	return dialed.peer, nil
}

// checkCluster gives the same result at both ends of a connection. It is repeated for each frame, because a node can gain an id.
func (t *Transport) checkCluster(peerID shardmap.NodeID, peer *Identity) error {
	if t.options.GetIdentity == nil {
		return nil
	}
	local, selfID := t.options.GetIdentity(), t.options.Self.ID
	switch {
	case local.ClusterID == peer.ClusterID:
	case local.ClusterID != "" && peer.ClusterID != "":
		return fmt.Errorf("%w: node %s holds data of cluster %s, but node %s holds data of cluster %s", ErrOtherCluster, peerID, peer.ClusterID, selfID, local.ClusterID)
	case local.ClusterID == "":
		return checkAdoption(selfID, local, peerID, peer)
	default:
		return checkAdoption(peerID, peer, selfID, local)
	}
	return nil
}

// identifyListener sets dialed.peer from the listener's reply to the hello.
func (t *Transport) identifyListener(dialed *session, reply []byte) (err error) {
	switch {
	case t.options.GetIdentity == nil:
	case len(reply) == 0:
		err = newUnsupportedVersionError(dialed.hello.to)
		t.logRefusal(dialed.hello.to, err)
	default:
		dialed.peer, err = decodeIdentity(reply)
	}
	return err
}

// newOpeningFrame returns the frame that follows the handshake. Its send time is the reference for the age of the backlog.
func (t *Transport) newOpeningFrame() frame {
	if t.options.GetIdentity == nil {
		return frame{kind: kindHeartbeat, sendTime: readClock()}
	}
	return frame{kind: kindHello, sendTime: readClock(), body: t.options.GetIdentity().encode()}
}

// identifyDialer sets c.peer from the result of newOpeningFrame.
func (c *inboundConnection) identifyDialer(opening frame) (err error) {
	if opening.kind != kindHello {
		return newUnsupportedVersionError(c.hello.from)
	}
	c.peer, err = decodeIdentity(opening.body)
	return err
}

// admitFrame returns an error if the connection must close.
func (c *inboundConnection) admitFrame(received frame) (err error) {
	if c.transport.options.GetIdentity == nil {
		return nil
	}
	if !c.isIdentified {
		c.isIdentified, err = true, c.identifyDialer(received)
	}
	if err == nil {
		err = c.transport.checkCluster(c.hello.from, &c.peer)
	}
	if err != nil {
		c.transport.logRefusal(c.hello.from, err)
	}
	return err
}

// checkMethod returns the reason why the handler of a call or message must not run, or nil.
func (c *inboundConnection) checkMethod(received *frame) error {
	options := &c.transport.options
	if options.GetIdentity == nil || slices.Contains(options.UnrestrictedMethods, received.method) {
		return nil
	}
	if required := options.GetIdentity().MinOpFormat; c.peer.OpFormat < required {
		err := newOutdatedError(c.hello.from, required)
		c.transport.logRefusal(c.hello.from, err)
		return err
	}
	return nil
}

// checkReply returns an error if the peer's op format is too old for its reply to method to be used. Such a peer thus counts as unreachable.
func (c *outboundConnection) checkReply(method Method) error {
	options := &c.transport.options
	if options.GetIdentity == nil {
		return nil
	}
	if required := options.GetIdentity().MinOpFormat; c.peer.OpFormat < required && !slices.Contains(options.UnrestrictedMethods, method) {
		return newOutdatedError(c.to, required)
	}
	return nil
}

func newUnsupportedVersionError(id shardmap.NodeID) error {
	return fmt.Errorf("%w: node %s runs 0.1.0 or 0.2.0; upgrade every node to 0.3.0 first, or stop all nodes and then start them with this version", ErrUnsupportedVersion, id)
}

func newOutdatedError(id shardmap.NodeID, opFormat int) error {
	return fmt.Errorf("node %s runs a version that cannot read the cluster's op format %d; upgrade it", id, opFormat)
}

// logRefusal logs err unless it repeats the last refusal of the same peer.
func (t *Transport) logRefusal(peer shardmap.NodeID, err error) {
	if previous, _ := t.refusals.Swap(peer, err.Error()); previous != err.Error() {
		t.options.Logger.Warn("refused a peer", "peer", peer, "error", err)
	}
}
