package request

import (
	"bytes"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/jsontree"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// ParseIncrements validates an api.IncrementsRequest, and returns its collection and ids.
func ParseIncrements(body []byte, catalog *schema.Catalog) (*schema.Collection, [][]byte, *api.Error) {
	var r reader
	var name, list jsontree.Value
	if !r.parseBody(body) || !r.bindObject(r.root, required("collection", &name), required("ids", &list)) {
		return nil, nil, r.err
	}
	collection := r.readCollection(name, catalog)
	var ids [][]byte
	if r.hasElements(list, api.MaxIncrementsIDs) {
		for _, element := range list.Elements {
			ids = append(ids, bytes.Clone(r.readID(element)))
		}
	}
	return collection, ids, r.err
}
