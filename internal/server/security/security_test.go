package security

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/server/config"
)

// issueCredentials returns a new authority and the files of its node "a-1".
func issueCredentials(t *testing.T) (Issuer, config.Security) {
	issuer, directory := Issuer{Directory: t.TempDir()}, t.TempDir()
	if err := issuer.CreateSecrets("test"); err != nil {
		t.Fatal(err)
	}
	names, err := issuer.WriteNodeCredentials(shardmap.Node{ID: "a-1", URL: "https://a-1.example:7100"}, directory)
	if err != nil {
		t.Fatal(err)
	}
	getPath := func(flag string) string { return filepath.Join(directory, names[flag]) }
	return issuer, config.Security{CAFile: getPath("tls-ca"), CertificateFile: getPath("tls-cert"), KeyFile: getPath("tls-key"), TokensFile: getPath("token-hashes")}
}

// authorizeHeaders takes "Name: value" lines separated by '|'.
func authorizeHeaders(credentials *Credentials, lines string, required Permission) api.Error {
	var header fasthttp.RequestHeader
	for line := range strings.SplitSeq(lines, "|") {
		name, value, _ := strings.Cut(line, ": ")
		header.Set(name, value)
	}
	if err := credentials.Authorize(&header, required); err != nil {
		return *err
	}
	return api.Error{}
}

func TestTokenGrantsItsPermissionAndLowerOnes(t *testing.T) {
	issuer, files := issueCredentials(t)
	credentials, err := LoadCredentials(files, "a-1")
	if err != nil {
		t.Fatal(err)
	}
	token, err := issuer.ReadToken(PermissionWrite)
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		authorization string
		required      Permission
		expected      api.Code
	}{
		{"", PermissionNone, ""},
		{"Bearer " + token, PermissionRead, ""},
		{"bearer  " + token, PermissionWrite, ""},
		{"Bearer " + token, PermissionAdmin, api.CodeForbidden},
		{"", PermissionRead, api.CodeUnauthorized},
		{"Bearer", PermissionRead, api.CodeUnauthorized},
		{token, PermissionRead, api.CodeUnauthorized},
		{"Bearer " + token + "x", PermissionRead, api.CodeUnauthorized},
	} {
		actual := authorizeHeaders(credentials, "Host: a-1.example|Authorization: "+testCase.authorization, testCase.required)
		if actual.Code != testCase.expected || strings.Contains(actual.Message, token) {
			t.Errorf("%+v: result = %+v", testCase, actual)
		}
	}
}

func TestLoopbackNodeRefusesOtherOrigins(t *testing.T) {
	for headers, expected := range map[string]api.Code{
		"Host: 127.0.0.1:7100": "",
		"Host: [::1]:7100":     "",
		"Host: localhost:7100|Origin: http://localhost:7100|Sec-Fetch-Site: same-origin": "",
		"Host: localhost:7100|Origin: http://localhost:8000":                             api.CodeForbidden,
		"Host: 127.0.0.1:7100|Origin: null":                                              api.CodeForbidden,
		"Host: 127.0.0.1:7100|Sec-Fetch-Site: cross-site":                                api.CodeForbidden,
		"Host: rebound.example:7100|Origin: http://rebound.example:7100":                 api.CodeForbidden,
		"Host: 127.0.0.1.example:7100":                                                   api.CodeForbidden,
	} {
		if actual := authorizeHeaders(&Credentials{}, headers, PermissionRead); actual.Code != expected {
			t.Errorf("headers %q: result = %+v, expected code %q", headers, actual, expected)
		}
	}
}

func TestWrongCredentialsNameTheCauseButNoSecret(t *testing.T) {
	issuer, files := issueCredentials(t)
	_, foreign := issueCredentials(t)
	token, _ := issuer.ReadToken(PermissionAdmin)
	writeFile := func(text string) string {
		path := filepath.Join(t.TempDir(), "token-hashes.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for expected, change := range map[string]func(*config.Security){
		"unknown authority":        func(files *config.Security) { files.CAFile = foreign.CAFile },
		"does not match":           func(files *config.Security) { files.KeyFile = foreign.KeyFile },
		"holds no PEM certificate": func(files *config.Security) { files.CAFile = files.KeyFile },
		"entry 1 is not a SHA-256": func(files *config.Security) { files.TokensFile = writeFile("admin: " + token) },
		"lists no token hash":      func(files *config.Security) { files.TokensFile = writeFile("admin: []") },
		`expected "key: value"`:    func(files *config.Security) { files.TokensFile = issuer.GetTokenPath(PermissionAdmin) },
	} {
		changed := files
		change(&changed)
		if _, err := LoadCredentials(changed, "a-1"); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), token) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
	if _, err := LoadCredentials(files, "b-1"); err == nil || !strings.Contains(err.Error(), `not a certificate of node "b-1"`) {
		t.Errorf("error for another node's certificate = %v", err)
	}
}

func TestExpiryIsThatOfTheFirstCertificateToExpire(t *testing.T) {
	_, files := issueCredentials(t)
	files.HTTPCertificateFile = filepath.Join(t.TempDir(), "http.pem")
	files.HTTPKeyFile = files.HTTPCertificateFile
	for httpYears, expectedYears := range map[int]int{1: 1, 10: nodeCertificateYears} {
		certificate, key, err := createCertificate(&x509.Certificate{}, httpYears, nil)
		assertion.RequireNoError(t, errors.Join(err, os.WriteFile(files.HTTPCertificateFile, append(certificate, key...), 0o600)))
		credentials, err := LoadCredentials(files, "a-1")
		assertion.RequireNoError(t, err)
		if expected := time.Now().AddDate(expectedYears, 0, 0); credentials.Expiry.Sub(expected).Abs() > 48*time.Hour {
			t.Errorf("http-tls-cert of %d years: Expiry = %v, expected %v", httpYears, credentials.Expiry, expected)
		}
	}
}
