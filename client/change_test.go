package client

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/feeddb/feeddb/api"
)

func TestChangeIsResentOnlyWithItsID(t *testing.T) {
	succeed := respondWith(http.StatusOK, "{}")
	for name, testCase := range map[string]struct {
		issuesIDs    bool
		responses    []http.HandlerFunc
		expectedIDs  []string
		expectedCode api.Code
	}{
		"lost response":            {true, []http.HandlerFunc{abortConnection, succeed}, []string{"1", "1"}, ""},
		"election":                 {true, []http.HandlerFunc{respondWithError(api.CodeOutcomeUnknown), respondWithError(api.CodeSchemaLeaderUnreachable), succeed}, []string{"1", "1", "1"}, ""},
		"superseded id":            {true, []http.HandlerFunc{respondWithError(api.CodeTimeout), succeed}, []string{"1", "2"}, ""},
		"refusal":                  {true, []http.HandlerFunc{respondWithError(api.CodeVersionMismatch)}, []string{"1"}, api.CodeVersionMismatch},
		"refusal of a resend":      {true, []http.HandlerFunc{respondWith(http.StatusBadGateway, "<html>"), respondWithError(api.CodeCollectionNotFound)}, []string{"1", "1"}, api.CodeOutcomeUnknown},
		"superseded resend":        {true, []http.HandlerFunc{abortConnection, respondWithError(api.CodeTimeout)}, []string{"1", "1"}, api.CodeOutcomeUnknown},
		"lost response without id": {false, []http.HandlerFunc{abortConnection}, []string{""}, api.CodeOutcomeUnknown},
		"no leader without id":     {false, []http.HandlerFunc{respondWithError(api.CodeSchemaLeaderUnreachable), succeed}, []string{"", ""}, ""},
	} {
		var mutex sync.Mutex
		var receivedIDs []string
		issuedCount := 0
		handler := func(writer http.ResponseWriter, request *http.Request) {
			mutex.Lock()
			defer mutex.Unlock()
			if request.Method == http.MethodDelete {
				receivedIDs = append(receivedIDs, request.Header.Get(api.HeaderChangeID))
				testCase.responses[min(len(receivedIDs), len(testCase.responses))-1](writer, request)
			} else if testCase.issuesIDs {
				issuedCount++
				writer.Header().Set(api.HeaderChangeID, fmt.Sprint(issuedCount))
			}
		}
		err := newTestClient(t, Options{}, handler, handler).DeleteCollection(t.Context(), "videos")
		mutex.Lock()
		if GetCode(err) != testCase.expectedCode || (err == nil) != (testCase.expectedCode == "") || !slices.Equal(receivedIDs, testCase.expectedIDs) {
			t.Errorf("%s: error %v after attempts with the ids %q, expected %q after %q", name, err, receivedIDs, testCase.expectedCode, testCase.expectedIDs)
		}
		mutex.Unlock()
	}
}
