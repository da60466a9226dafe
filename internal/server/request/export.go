package request

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Version 2 is encrypted, because a position may hold the id of a hidden entity. Version 1 has only a checksum.
// It is still read, because a router of 0.3.0 writes it below op format 3.
const (
	exportCursorVersion          = 1
	encryptedExportCursorVersion = 2
)

func newExportCursorCipher(catalog *schema.Catalog, collection *schema.Collection) cursorCipher {
	return newCursorCipher("export cursor", encryptedExportCursorVersion, catalog.Secret, collection)
}

// FormatExportCursor encodes the position at which the export of a collection continues.
func FormatExportCursor(catalog *schema.Catalog, collection *schema.Collection, position query.ExportPosition) string {
	return string(newExportCursorCipher(catalog, collection).appendCursor(nil, position.AppendTo(nil)))
}

func formatPlainExportCursor(collection *schema.Collection, position query.ExportPosition) string {
	data := position.AppendTo([]byte{exportCursorVersion})
	checksum := crc32.Update(crc32.ChecksumIEEE(fmt.Append(nil, collection.ID, collection.ClearedVersion, collection.Name)), crc32.IEEETable, data)
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, checksum))
}

// ParseExportCursor decodes the result of FormatExportCursor. The empty cursor is the start.
func ParseExportCursor(cursor string, catalog *schema.Catalog, collection *schema.Collection, shardCount int) (position query.ExportPosition, err *api.Error) {
	if cursor == "" {
		return position, nil
	}
	content, isValid := newExportCursorCipher(catalog, collection).appendContent(nil, []byte(cursor))
	if isValid {
		position = query.ReadExportPosition(codec.NewReader(content))
	} else {
		data, _ := base64.RawURLEncoding.DecodeString(cursor) // Encoding the result again detects every error.
		reader := codec.NewReader(data)
		reader.Byte()
		position = query.ReadExportPosition(reader)
		isValid = formatPlainExportCursor(collection, position) == cursor
	}
	if !isValid || int(position.Shard) >= shardCount || len(position.ID) > api.MaxIDBytes {
		return position, api.Errorf(api.CodeInvalidValue, "cursor is %.80q; expected an empty one, or the %s of an export of the current collection %q", cursor, api.HeaderNextCursor, collection.Name)
	}
	return position, nil
}
