package storageapi

import (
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
