package storageapi

import (
	"reflect"
	"testing"

	"github.com/feeddb/feeddb/internal/model/shard"
)

func FuzzFenceRequest(f *testing.F) {
	f.Add((&FenceRequest{Origin: "b-storage-1", Shards: shard.SetOf(1, 200)}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request, again FenceRequest
		if request.Decode(data) != nil {
			return
		}
		if err := again.Decode(request.AppendTo(nil)); err != nil || again != request {
			t.Errorf("request %+v decodes again to %+v (error: %v)", request, again, err)
		}
	})
}

func FuzzForwardRequest(f *testing.F) {
	f.Add((&ForwardRequest{Target: "a-storage-1", Method: MethodCopyFence, Body: []byte{1}}).AppendTo(nil))
	f.Add((&ForwardRequest{Target: "a-storage-1", Method: MethodWrite}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var request, again ForwardRequest
		if request.Decode(data) != nil {
			return
		}
		if err := again.Decode(request.AppendTo(nil)); err != nil || !reflect.DeepEqual(again, request) || request.Method == MethodWrite {
			t.Errorf("%+v decodes as %+v (error: %v), expected the same probe or fence", request, again, err)
		}
	})
}
