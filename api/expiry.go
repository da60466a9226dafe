package api

import (
	"fmt"
	"strconv"
	"time"
)

// The headers that bound the effect of an abandoned attempt of a write. Both hold Unix milliseconds.
const (
	// HeaderTime is the cluster's time, in a router's responses to /readyz and /v1/write.
	HeaderTime = "Feeddb-Time"
	// HeaderExpires, in a write, is the cluster's time from which its ops are refused.
	HeaderExpires = "Feeddb-Expires"
)

// A token is 11 hexadecimal digits of Unix milliseconds and 5 of a counter.
const tokenTimeDigits = 11

// FormatTokenAt returns the token that orders a write after every attempt whose HeaderExpires is at most expiry.
func FormatTokenAt(expiry time.Time) string {
	return fmt.Sprintf("%0*x00000", tokenTimeDigits, expiry.UnixMilli())
}

// ParseTokenTime returns the time of a token, or the Unix epoch for text that does not start like one.
func ParseTokenTime(token string) time.Time {
	unixMilli, _ := strconv.ParseUint(token[:min(len(token), tokenTimeDigits)], 16, 64)
	return time.UnixMilli(int64(unixMilli))
}
