package request

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"golang.org/x/crypto/chacha20poly1305"
)

// A cursor holds the keys of the ids that earlier pages returned. It is the base64 of a version byte, a nonce,
// and those keys sealed with XChaCha20-Poly1305 under a key derived from the cluster's secret.
const (
	cursorVersion     = 1
	cursorHeaderBytes = 1 + chacha20poly1305.NonceSizeX
	maxCursorBytes    = 1 << 20 // Exceeds the length of any cursor that a router issues.
)

// cursorCipher encrypts and authenticates the cursors of one kind and one collection.
type cursorCipher struct {
	version byte
	aead    cipher.AEAD
}

func newCursorCipher(kind string, version byte, secret shard.Secret, collection *schema.Collection) cursorCipher {
	material := codec.AppendUint64(codec.AppendUint64([]byte(kind), secret[0]), secret[1])
	// ClearedVersion tells the collection from a deleted one whose id it has taken.
	key := sha256.Sum256(codec.AppendUvarint(codec.AppendUvarint(material, collection.ID), collection.ClearedVersion))
	aead, _ := chacha20poly1305.NewX(key[:]) // It fails only for another key length.
	return cursorCipher{version, aead}
}

func (c cursorCipher) appendCursor(buffer, content []byte) []byte {
	header := make([]byte, cursorHeaderBytes, cursorHeaderBytes+len(content)+chacha20poly1305.Overhead)
	header[0] = c.version
	rand.Read(header[1:])
	return base64.RawURLEncoding.AppendEncode(buffer, c.aead.Seal(header, header[1:], content, nil))
}

func (c cursorCipher) appendContent(buffer, cursor []byte) (_ []byte, isValid bool) {
	sealed, err := base64.RawURLEncoding.AppendDecode(nil, cursor)
	if err != nil || len(sealed) < cursorHeaderBytes || sealed[0] != c.version {
		return buffer, false
	}
	buffer, err = c.aead.Open(buffer, sealed[1:cursorHeaderBytes], sealed[cursorHeaderBytes:], nil)
	return buffer, err == nil
}

func (p *QueryParser) newCursorCipher() cursorCipher {
	return newCursorCipher("cursor", cursorVersion, p.hasher.Secret, p.collection)
}

// readCursor adds the hits of earlier pages to the plan's excluded ids.
func (p *QueryParser) readCursor(value jsontree.Value) {
	p.query.HasCursor, p.returnedKeys = value.IsPresent(), p.returnedKeys[:0]
	if !value.IsPresent() {
		return
	}
	text := p.readString(value, maxCursorBytes)
	switch {
	case p.query.Plan.PageAfter != nil:
		p.failf(api.CodeInvalidValue, value, `cannot be combined with "page_after"`)
	case len(text) == 0:
	case !p.openCursor(text):
		p.failf(api.CodeInvalidValue, value, `is not a next_cursor of collection %q in this cluster; "" starts at the first page`, p.collection.Name)
	case p.returnedKeys.Len() >= api.MaxCursorHits:
		p.failf(api.CodeLimitExceeded, value, `covers %d hits; the limit is %d, and "" starts at the first page`, p.returnedKeys.Len(), api.MaxCursorHits)
	default:
		p.query.Plan.ExcludedIDs = query.SortHashes(slices.Concat(p.query.Plan.ExcludedIDs, p.returnedKeys))
	}
}

func (p *QueryParser) openCursor(text []byte) (isValid bool) {
	p.returnedKeys, isValid = p.newCursorCipher().appendContent(p.returnedKeys, text)
	return isValid
}

// AppendNextCursor appends the cursor that follows the last parsed query, and covers hitLists too. It needs no escaping in JSON.
func (p *QueryParser) AppendNextCursor(buffer []byte, hitLists ...[]query.Hit) []byte {
	keys := p.returnedKeys
	for _, hits := range hitLists {
		for index := range hits {
			keys = codec.AppendUint64(keys, p.hasher.ComputeKey(hits[index].ID))
		}
	}
	return p.newCursorCipher().appendCursor(buffer, keys)
}
