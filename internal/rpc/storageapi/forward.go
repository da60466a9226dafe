package storageapi

import (
	"fmt"
	"math"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// MethodForward takes a ForwardRequest and returns a WriteReply, which is empty if the target has replied,
// and otherwise has one failure. A node of 0.3.0 does not know it.
const MethodForward = 30

// MethodFenceProbe has an empty request and reply. Unlike a ping, it is refused while the node loads its store, and so serves nobody and takes no fence.
const MethodFenceProbe = 31

// The failures of a forwarded call.
var (
	FailureTargetDown   = WriteFailure{Code: api.CodeNotReady} // No connection could be opened.
	FailureTargetSilent = WriteFailure{Unknown: true, Code: api.CodeOutcomeUnknown}
)

// ForwardRequest asks a storage node to make a call for a router that cannot reach Target.
type ForwardRequest struct {
	Target shardmap.NodeID
	Method uint8 // MethodFenceProbe, MethodFence or MethodCopyFence.
	Body   []byte
}

// AppendTo encodes the request.
func (r *ForwardRequest) AppendTo(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendUvarint(codec.AppendBytes(buffer, r.Target), r.Method), r.Body)
}

// Decode replaces the request with the encoded one. Body aliases data.
func (r *ForwardRequest) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.Target, r.Method, r.Body = shardmap.NodeID(reader.Text()), uint8(reader.Bounded(math.MaxUint8)), reader.Bytes()
	if err := reader.Finish(); err != nil {
		return err
	}
	if !slices.Contains([]uint8{MethodFenceProbe, MethodFence, MethodCopyFence}, r.Method) {
		return fmt.Errorf("forward a call to %s: method %d is neither a fence nor its probe", r.Target, r.Method)
	}
	return nil
}
