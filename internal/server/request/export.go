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

const exportCursorVersion = 1

// FormatExportCursor encodes the position at which the export of a collection continues.
func FormatExportCursor(collection *schema.Collection, position query.ExportPosition) string {
	data := position.AppendTo([]byte{exportCursorVersion})
	checksum := crc32.Update(crc32.ChecksumIEEE(fmt.Append(nil, collection.ID, collection.ClearedVersion, collection.Name)), crc32.IEEETable, data)
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, checksum))
}

// ParseExportCursor decodes the result of FormatExportCursor. The empty cursor is the start.
func ParseExportCursor(cursor string, collection *schema.Collection, shardCount int) (position query.ExportPosition, err *api.Error) {
	if cursor == "" {
		return position, nil
	}
	data, _ := base64.RawURLEncoding.DecodeString(cursor) // Encoding the result again detects every error.
	reader := codec.NewReader(data)
	reader.Byte()
	position = query.ReadExportPosition(reader)
	if int(position.Shard) >= shardCount || len(position.ID) > api.MaxIDBytes || FormatExportCursor(collection, position) != cursor {
		return position, api.Errorf(api.CodeInvalidValue, "cursor is %.80q; expected an empty one, or the %s of an export of the current collection %q", cursor, api.HeaderNextCursor, collection.Name)
	}
	return position, nil
}
