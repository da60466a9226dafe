package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

var deletion = api.Op{Collection: "videos", ID: "v1", Delete: true}

// stampingRouter checks the token, the expiry and the op_id of writes of one op. Its refusals repeat a higher token, as in version 0.2.0.
type stampingRouter struct {
	timestampLead time.Duration // Relative to the true time.
	clockOffset   atomic.Int64
	losesResponse atomic.Bool
}

func (r *stampingRouter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	now := time.Now().Add(time.Duration(r.clockOffset.Load()))
	writer.Header().Set(api.HeaderTime, fmt.Sprint(now.UnixMilli()))
	var batch api.WriteRequest
	if json.NewDecoder(request.Body).Decode(&batch) != nil {
		return
	}
	if r.losesResponse.Swap(false) {
		abortConnection(writer, request)
	}
	stampTime := time.Now().Add(r.timestampLead)
	answer := api.WriteResponse{Token: max(batch.After, api.FormatTokenAt(stampTime))}
	var code api.Code
	switch expiry, _ := strconv.ParseInt(request.Header.Get(api.HeaderExpires), 10, 64); {
	case batch.Ops[0].OpID > DeriveOpID(now.Add(api.MaxOpIDAhead), ""):
		code = api.CodeOpIDInFuture
	case api.ParseTokenTime(batch.After).Sub(stampTime) > maxTokenLead:
		code = api.CodeInvalidToken
	case expiry <= stampTime.UnixMilli():
		code = api.CodeTimeout
	default:
		answer.Acknowledged = 1
	}
	if code != "" {
		answer.Error, answer.Failures = api.Errorf(code, "injected"), []api.WriteFailure{{Outcome: api.OutcomeRefused, Code: code, Retryable: code.IsRetryable()}}
		writer.WriteHeader(code.HTTPStatus())
	}
	json.NewEncoder(writer).Encode(answer)
}

func TestWriteSucceedsWhileTimestampsAreAhead(t *testing.T) {
	router := &stampingRouter{timestampLead: time.Hour}
	client := newTestClient(t, Options{RetryTimeout: 5 * time.Second}, router.ServeHTTP)
	if err := client.Write(t.Context(), deletion); err != nil {
		t.Fatal(err)
	}
	router.losesResponse.Store(true)
	client.options.RetryTimeout = time.Nanosecond
	if err := client.Write(t.Context(), deletion); err == nil {
		t.Fatal("a write without a response succeeded")
	}
	client.options.RetryTimeout = 5 * time.Second
	if err := client.Write(t.Context(), deletion); err != nil { // Neither this nor Close may wait for an hour.
		t.Error(err)
	}
}

func TestRepeatedInvalidTokenIsDiscarded(t *testing.T) {
	client := newTestClient(t, Options{}, new(stampingRouter).ServeHTTP)
	if err := client.Write(t.Context(), deletion); err != nil {
		t.Fatal(err)
	}
	valid := client.AfterToken()
	client.ObserveToken(api.FormatTokenAt(time.Now().Add(time.Hour)))
	if err := client.Write(t.Context(), deletion); GetCode(err) != api.CodeInvalidToken || client.AfterToken() != valid {
		t.Errorf("error = %v and token = %s, expected invalid_token and %s", err, client.AfterToken(), valid)
	}
}

func TestOpIDIsRenewedAfterTheClusterTimeIsCorrected(t *testing.T) {
	router := &stampingRouter{timestampLead: time.Hour}
	client := newTestClient(t, Options{}, router.ServeHTTP)
	for _, offset := range []time.Duration{time.Hour, 0} {
		router.clockOffset.Store(int64(offset))
		if err := client.Write(t.Context(), deletion); err != nil {
			t.Errorf("clock offset %v: %v", offset, err)
		}
	}
}

func TestFastWritesDoNotShortenTheExpiryOfASlowBatch(t *testing.T) {
	const uploadTime = 200 * time.Millisecond
	router := &stampingRouter{timestampLead: time.Hour}
	var client atomic.Pointer[Client]
	var lifetime atomic.Int64
	client.Store(newTestClient(t, Options{}, func(writer http.ResponseWriter, request *http.Request) {
		if expiry, err := strconv.ParseInt(request.Header.Get(api.HeaderExpires), 10, 64); err == nil {
			lifetime.Store(int64(time.UnixMilli(expiry).Sub(api.ParseTokenTime(client.Load().AfterToken()))))
			time.Sleep(uploadTime)
		}
		router.ServeHTTP(writer, request)
	}))
	c, lastDuration := client.Load(), time.Duration(0)
	op, _ := newPendingOp(&deletion)
	for range 2 {
		c.order.recordResponse(response{clusterTime: time.Now()}, 0) // That of a fast write.
		c.attemptWrite(t.Context(), c.routers.selectRouter(nil), []*pendingOp{&op}, "", &lastDuration)
	}
	if actual, expected := time.Duration(lifetime.Load()), minAttemptLifetime+2*uploadTime; actual < expected {
		t.Errorf("the second attempt expires after %v, expected at least %v", actual, expected)
	}
}
