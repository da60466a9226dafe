package request

import (
	"bytes"
	"encoding/base64"
	"testing"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func FuzzParseExportCursor(f *testing.F) {
	const shardCount = 8
	catalog, videos := new(schema.Catalog), &schema.Collection{ID: 1, Name: "videos"}
	f.Add(FormatExportCursor(&schema.Catalog{OpFormat: schema.LatestOpFormat}, videos, query.ExportPosition{Shard: 1}))
	valid := FormatExportCursor(catalog, videos, query.ExportPosition{Shard: 7, ID: []byte("v1"), IsInSet: true, Field: 2, Element: []byte("a")})
	for _, cursor := range []string{valid, valid[:len(valid)-1], "end", FormatExportCursor(catalog, videos, query.ExportPosition{Shard: shardCount})} {
		f.Add(cursor)
	}
	f.Fuzz(func(t *testing.T, cursor string) {
		position, err := ParseExportCursor(cursor, catalog, videos, shardCount)
		if err != nil && cursor == valid || err == nil && position.Shard >= shardCount {
			t.Errorf("cursor %q gives the position %+v and the error %v", cursor, position, err)
		}
		_, successorError := ParseExportCursor(cursor, catalog, &schema.Collection{ID: 2, Name: "videos"}, shardCount)
		if cursor != "" && err == nil && successorError == nil {
			t.Errorf("cursor %q is valid for two collections", cursor)
		}
	})
}

func TestExportCursorHidesItsID(t *testing.T) {
	videos, position := &schema.Collection{Name: "videos"}, query.ExportPosition{ID: []byte("deleted-video")}
	upgraded := &schema.Catalog{OpFormat: schema.LatestOpFormat, Secret: shard.Secret{1, 2}}
	encrypted, plain := FormatExportCursor(upgraded, videos, position), formatPlainExportCursor(videos, position)
	if data, err := base64.RawURLEncoding.DecodeString(encrypted); err != nil || bytes.Contains(data, position.ID) {
		t.Errorf("the cursor decodes to %q with error %v, expected no id in it", data, err)
	}
	for _, cursor := range []string{encrypted, plain} {
		if parsed, err := ParseExportCursor(cursor, upgraded, videos, 1); err != nil || !bytes.Equal(parsed.ID, position.ID) {
			t.Errorf("cursor %s gives the position %+v and the error %v, expected %+v", cursor, parsed, err, position)
		}
	}
	if _, err := ParseExportCursor(encrypted, &schema.Catalog{Secret: shard.Secret{3, 4}}, videos, 1); err == nil {
		t.Error("another cluster accepts the cursor")
	}
}
