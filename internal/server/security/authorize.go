package security

import (
	"bytes"
	"crypto/sha256"
	"net/url"

	"github.com/valyala/fasthttp"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/server/config"
)

// Authorize returns nil if the request may do something that needs the required permission.
// No error repeats a token.
func (c *Credentials) Authorize(header *fasthttp.RequestHeader, required Permission) *api.Error {
	if c.tokens == nil {
		return checkBrowserOrigin(header, required)
	}
	if required == PermissionNone {
		return nil
	}
	scheme, token, _ := bytes.Cut(header.Peek(fasthttp.HeaderAuthorization), []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		return api.Errorf(api.CodeUnauthorized, "the request needs the header \"Authorization: Bearer TOKEN\" with a token of %s permission", required)
	}
	granted := c.tokens[sha256.Sum256(bytes.TrimSpace(token))]
	if granted == PermissionNone {
		return api.Errorf(api.CodeUnauthorized, "the token in the Authorization header is not one of this cluster")
	}
	if granted < required {
		return api.Errorf(api.CodeForbidden, "the token has %s permission, and the request needs %s permission", granted, required)
	}
	return nil
}

// checkBrowserOrigin protects a node without tokens from web pages that are open on its machine. A page of
// another origin shows itself in Origin or Sec-Fetch-Site, and one that rebinds its name to loopback in Host.
func checkBrowserOrigin(header *fasthttp.RequestHeader, required Permission) *api.Error {
	host := header.Host()
	if !isLoopbackAuthority(host) {
		return api.Errorf(api.CodeForbidden, "the Host header is %.100q; a node without credentials answers only as localhost or a loopback address", host)
	}
	if origin := header.Peek(fasthttp.HeaderOrigin); origin != nil && string(origin) != "http://"+string(host) {
		return api.Errorf(api.CodeForbidden, "the Origin header is %.100q; pages of other origins cannot use this node", origin)
	}
	site := header.Peek("Sec-Fetch-Site")
	if required != PermissionNone && (string(site) == "cross-site" || string(site) == "same-site") {
		return api.Errorf(api.CodeForbidden, "the Sec-Fetch-Site header is %q; pages of other origins cannot use this node", site)
	}
	return nil
}

// isLoopbackAuthority accepts an empty value, which HTTP/1.0 allows and no browser sends.
func isLoopbackAuthority(authority []byte) bool {
	if len(authority) == 0 || bytes.HasPrefix(authority, []byte("127.0.0.1:")) {
		return true
	}
	return config.IsLoopbackHost((&url.URL{Host: string(authority)}).Hostname())
}
