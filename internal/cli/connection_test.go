package cli

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestConnectionErrorsNameTheRemedy(t *testing.T) {
	untrusted := httptest.NewUnstartedServer(http.NotFoundHandler())
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	for expected, server := range map[string]*httptest.Server{
		"--ca-file": untrusted,
		"--token": httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			http.Error(response, `{"error": {"code": "unauthorized", "message": "no token"}}`, http.StatusUnauthorized)
		})),
		"requires https": httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })),
	} {
		t.Cleanup(server.Close)
		root := newRootCommand()
		root.SetArgs([]string{"status", "--url", server.URL})
		if err := addConnectionHint(root.ExecuteContext(t.Context())); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v; expected %q in it", err, expected)
		}
	}
}

func TestEmptyURLDoesNotSelectTheDefaultCluster(t *testing.T) {
	command := newRootCommand()
	connection := addConnectionFlags(command)
	if err := command.ParseFlags([]string{"--url", ""}); err != nil {
		t.Fatal(err)
	}
	if options, err := connection.loadOptions(); err == nil {
		t.Errorf("URLs = %q, expected an error", options.URLs)
	}
}
