package api

import "encoding/json"

// Keys of an exported line that name no field.
const (
	// ExportIDKey holds the entity's id in place of "id" if a field's name could be taken for that.
	ExportIDKey = "@id"
	// ExportVisibleKey is true for an entity without a register or a set element, which its values alone would not make visible.
	ExportVisibleKey = "@visible"
	// ExportErrorKey holds an Error, in a line that ends an incomplete export.
	ExportErrorKey = "@error"
)

// Headers of a page of GET /v1/collections/{name}/export.
const (
	// HeaderNextCursor continues the export. It is EndCursor on the last page.
	HeaderNextCursor = "Feeddb-Next-Cursor"
	// HeaderStaleShard names the shard of the page if that was stale.
	HeaderStaleShard = "Feeddb-Stale-Shard"
)

// EndCursor follows the last page of an export. A proxy that drops the header thus causes an error, not a short export.
const EndCursor = "end"

// JSONLinesContentType is the media type of an export.
const JSONLinesContentType = "application/x-ndjson"

// FormatExportFailure returns the last line of an incomplete export, which makes an import of it fail.
func FormatExportFailure(failure *Error, isWithinLine bool) (text []byte) {
	if isWithinLine {
		text = append(text, '\n')
	}
	line, _ := json.Marshal(map[string]*Error{ExportErrorKey: failure}) // Strings always encode.
	return append(append(text, line...), '\n')
}
