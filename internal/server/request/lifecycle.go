package request

import (
	"bytes"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func (r *reader) readRetention(value jsontree.Value) *api.Retention {
	var field, maxAge, minCutoff jsontree.Value
	r.bindObject(value, required("field", &field), required("max_age", &maxAge), optional("min_cutoff", &minCutoff))
	retention := &api.Retention{Field: r.readOptionalString(field), MaxAge: r.readOptionalString(maxAge)}
	if minCutoff.IsPresent() {
		retention.MinCutoff = r.readTimestamp(minCutoff).UTC()
	}
	return retention
}

// SelectEntityFields restricts read to the comma-separated names of its URL parameter "fields".
func SelectEntityFields(read *query.EntityRead, collection *schema.Collection, names []byte) *api.Error {
	read.HasFields = true
	for name := range bytes.FieldsFuncSeq(names, func(character rune) bool { return character == ',' || character == ' ' }) {
		id, found := collection.FindField(string(name))
		if !found {
			return api.Errorf(api.CodeUnknownField, "fields names %.80q, but collection %q has no such field", name, collection.Name)
		}
		if !read.HasField(id) {
			read.Fields = append(read.Fields, id)
		}
	}
	return nil
}
