package request

import (
	"testing"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func FuzzParseExportCursor(f *testing.F) {
	const shardCount = 8
	videos := &schema.Collection{ID: 1, Name: "videos"}
	valid := FormatExportCursor(videos, query.ExportPosition{Shard: 7, ID: []byte("v1"), IsInSet: true, Field: 2, Element: []byte("a")})
	for _, cursor := range []string{valid, valid[:len(valid)-1], "end", FormatExportCursor(videos, query.ExportPosition{Shard: shardCount})} {
		f.Add(cursor)
	}
	f.Fuzz(func(t *testing.T, cursor string) {
		position, err := ParseExportCursor(cursor, videos, shardCount)
		if err != nil && cursor == valid || err == nil && position.Shard >= shardCount {
			t.Errorf("cursor %q gives the position %+v and the error %v", cursor, position, err)
		}
		_, successorError := ParseExportCursor(cursor, &schema.Collection{ID: 2, Name: "videos"}, shardCount)
		if cursor != "" && err == nil && successorError == nil {
			t.Errorf("cursor %q is valid for two collections", cursor)
		}
	})
}
