package server_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

// orderTest writes entities of the collection "order", and collects the fields that each must end with.
type orderTest struct {
	*testing.T
	cluster  *localcluster.Cluster
	expected map[string]string // JSON by id.
}

func decodeOp(t *testing.T, id, members string) (op api.Op) {
	assertion.RequireNoError(t, json.Unmarshal(fmt.Appendf(nil, `{"collection":"order","id":%q,%s}`, id, members), &op))
	return op
}

// newOp returns an op whose op id comes from a clock that is clockOffset ahead.
func (o orderTest) newOp(id, members string, clockOffset time.Duration) api.Op {
	op := decodeOp(o.T, id, members)
	op.OpID = client.DeriveOpID(time.Now().Add(clockOffset), id+members)
	return op
}

func (o orderTest) writeOps(region, afterToken string, ops ...api.Op) (token string) {
	database := clustertest.NewClient(o.T, o.cluster, region)
	defer database.Close()
	database.ObserveToken(afterToken)
	assertion.RequireNoError(o.T, database.Write(o.Context(), ops...))
	return database.AfterToken()
}

func (o orderTest) compareEntities(database *client.Client) (err error) {
	for id, expected := range o.expected {
		var entity api.EntityResponse
		readError := database.Call(o.Context(), http.MethodGet, "/v1/collections/order/entities/"+url.PathEscape(id)+"?deadline_ms=5000", nil, &entity)
		if actual, _ := json.Marshal(entity.Fields); readError != nil || entity.Degraded || string(actual) != expected {
			err = errors.Join(err, fmt.Errorf("%s: fields %s, degraded %t, error %v; expected %s", id, actual, entity.Degraded, readError, expected))
		}
	}
	return err
}

func TestResentAndDelayedOpsDoNotOverwriteLaterWrites(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1, ShardCount: 4})
	definition := api.Schema{Fields: map[string]api.Field{"k": {Type: "keyword"}, "n": {Type: "counter"}, "s": {Type: "set"}}}
	_, err := clustertest.NewClient(t, cluster, "a").PutSchema(t.Context(), "order", definition)
	assertion.RequireNoError(t, err)
	o := orderTest{t, cluster, map[string]string{}}
	o.delayAttempt("failed over", 30*time.Second)
	o.delayAttempt("ended unknown", time.Nanosecond)
	assertion.RequireNoError(t, cluster.Partition("c"))
	for _, laterRegion := range []string{"a", "c"} {
		for _, clockOffset := range []time.Duration{0, -3 * time.Hour, 9 * time.Minute} {
			o.resendAcrossSplit(laterRegion, clockOffset)
		}
	}
	o.resendCounterSet()
	assertion.RequireNoError(t, cluster.Heal())
	for _, region := range []string{"c", "a", "b"} {
		database := clustertest.NewClient(t, cluster, region)
		clustertest.WaitUntilNoError(t, func() error { return o.compareEntities(database) })
	}
}

// resendAcrossSplit writes in region a, overwrites that in laterRegion, and resends the first ops to region c.
func (o orderTest) resendAcrossSplit(laterRegion string, clockOffset time.Duration) {
	for name, offsets := range map[string][2]time.Duration{"first": {clockOffset, 0}, "later": {0, clockOffset}} {
		id := fmt.Sprintf("later op in %s, %s clock off by %v", laterRegion, name, clockOffset)
		first := []api.Op{
			o.newOp(id, `"set":{"k":"old"},"initial":{"n":10},"increment":{"n":1},"add":{"s":["old"]},"remove":{"s":["new"]}`, offsets[0]),
			o.newOp(id, `"delete":true`, offsets[0]),
		}
		token := o.writeOps(laterRegion, o.writeOps("a", "", first...),
			o.newOp(id, `"set":{"k":"new"},"initial":{"n":20},"add":{"s":["new"]},"remove":{"s":["old"]}`, offsets[1]),
			o.newOp(id, `"restore":true`, offsets[1]))
		// The last increment shows that a region has merged the resent ops.
		o.writeOps("c", token, append(first, o.newOp(id, `"increment":{"n":100}`, 0))...)
		o.expected[id] = `{"k":"new","n":121,"s":["new"]}`
	}
}

func (o orderTest) resendCounterSet() {
	const id = "counter"
	set := o.newOp(id, `"set":{"n":100}`, 0)
	o.writeOps("a", "", o.newOp(id, `"increment":{"n":7}`, 0))
	token := o.writeOps("a", "", o.newOp(id, `"increment":{"n":8}`, 0), set, o.newOp(id, `"increment":{"n":1}`, 0))
	o.writeOps("c", token, o.newOp(id, `"increment":{"n":20}`, 0), set)
	o.expected[id] = `{"n":121,"s":[]}`
}

// delayAttempt writes twice through a proxy, which drops the connection of the first attempt and delivers that attempt last.
func (o orderTest) delayAttempt(id string, retryTimeout time.Duration) {
	options := o.cluster.GetClientOptions("a")
	routerURL, err := url.Parse(options.URLs[0])
	assertion.RequireNoError(o.T, err)
	forwarder, delayed := httputil.NewSingleHostReverseProxy(routerURL), make(chan *http.Request, 1)
	var writeCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && writeCount.Add(1) == 1 {
			body, _ := io.ReadAll(request.Body)
			request = request.Clone(context.Background())
			request.Body = io.NopCloser(bytes.NewReader(body))
			delayed <- request
			panic(http.ErrAbortHandler)
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	options.URLs, options.FallbackURLs, options.RetryTimeout = []string{proxy.URL}, nil, retryTimeout
	database, err := client.New(options)
	assertion.RequireNoError(o.T, err)
	defer database.Close()
	if err := database.Write(o.Context(), decodeOp(o.T, id, `"set":{"k":"old"},"remove":{"s":["new"]}`)); (err != nil) != (retryTimeout < time.Second) {
		o.Fatalf("%s: the first write returned %v with a retry timeout of %v", id, err, retryTimeout)
	}
	clustertest.WaitUntilNoError(o.T, func() error {
		return database.Write(o.Context(), decodeOp(o.T, id, `"set":{"k":"new"},"add":{"s":["new"]}`))
	})
	response := httptest.NewRecorder()
	forwarder.ServeHTTP(response, <-delayed)
	if response.Code != http.StatusOK && response.Code != http.StatusServiceUnavailable {
		o.Errorf("%s: the delayed attempt got status %d: %s", id, response.Code, response.Body)
	}
	o.expected[id] = `{"k":"new","n":0,"s":["new"]}`
}
