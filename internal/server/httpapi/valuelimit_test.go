package httpapi

import (
	"bytes"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func TestBodiesWithManyValuesAreHandledOneAtATime(t *testing.T) {
	limiter := newValueLimiter(time.Minute)
	denseBody, sparseBody := bytes.Repeat([]byte("1,"), 2*maxParsedValues), make([]byte, api.MaxBodyBytes)
	handleNothing := func() *api.Error { return nil }
	for range 2 {
		err := limiter.runHandler(denseBody, func() *api.Error {
			concurrent := valueLimiter{limiter.values, time.Millisecond}
			if err := concurrent.runHandler(denseBody, handleNothing); err != errValueOverload {
				t.Errorf("error of a second body with many values = %v, expected %v", err, errValueOverload)
			}
			return concurrent.runHandler(sparseBody, handleNothing)
		})
		if err != nil {
			t.Errorf("error = %v, expected nil", err)
		}
	}
}
