package conformance

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// writeFault is what a faultProxy does with one write or schema change.
type writeFault int

const (
	faultNone         writeFault = iota
	faultLoseResponse            // The router applies it, and the client's connection closes.
	faultDelay                   // The client's connection closes, and the router gets it at deliverDelayedRequest.
)

// faultProxy passes requests to one router, and applies a list of faults to the next changes.
type faultProxy struct {
	url     string
	forward *httputil.ReverseProxy

	mutex   sync.Mutex
	faults  []writeFault
	bodies  [][]byte // Of the changes.
	delayed *http.Request
}

func startFaultProxy(t *testing.T, routerURL string, transport *http.Transport, faults ...writeFault) *faultProxy {
	target, err := url.Parse(routerURL)
	assertion.RequireNoError(t, err)
	proxy := &faultProxy{faults: faults, forward: &httputil.ReverseProxy{Transport: transport, Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }}}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	proxy.url = server.URL
	return proxy
}

func (p *faultProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch p.takeFault(request) {
	case faultNone:
		p.forward.ServeHTTP(writer, request)
		return
	case faultLoseResponse:
		p.forward.ServeHTTP(httptest.NewRecorder(), request)
	}
	panic(http.ErrAbortHandler)
}

func (p *faultProxy) takeFault(request *http.Request) (fault writeFault) {
	if request.URL.Path != "/v1/write" && request.Method != http.MethodPut {
		return faultNone
	}
	body, _ := io.ReadAll(request.Body) // The router refuses a truncated one.
	request.Body = io.NopCloser(bytes.NewReader(body))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bodies = append(p.bodies, body); len(p.faults) > 0 {
		fault, p.faults = p.faults[0], p.faults[1:]
	}
	if fault == faultDelay {
		p.delayed = httptest.NewRequest(request.Method, request.URL.Path, bytes.NewReader(body))
		p.delayed.Header = request.Header.Clone()
	}
	return fault
}

func (p *faultProxy) deliverDelayedRequest() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.forward.ServeHTTP(httptest.NewRecorder(), p.delayed)
}

func (p *faultProxy) getLastBody() []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.bodies[len(p.bodies)-1]
}
