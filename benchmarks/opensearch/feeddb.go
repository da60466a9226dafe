package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

const jsonType = "application/json"

// feedDB sends the requests of 'feeddb bench', which checks their answers.
type feedDB struct {
	url       string
	generator *workload.Workload
}

func (f *feedDB) createCollection() error {
	body, err := json.Marshal(f.generator.BuildItemSchema())
	if err != nil {
		return err
	}
	return sendRequest(http.MethodPut, f.url+"/v1/collections/"+f.generator.ItemCollection, jsonType, body, new(api.Schema))
}

func (f *feedDB) writeOps(ops []workload.Op) error {
	return sendRequest(http.MethodPost, f.url+"/v1/write", jsonType, f.generator.AppendWriteJSON(nil, ops, workload.Eventual, nil), new(api.WriteResponse))
}

func (f *feedDB) search(query *workload.Query) (hitCount int, err error) {
	var answer struct {
		Hits     []struct{}
		Degraded bool
	}
	query.Deadline = time.Second // OpenSearch has none.
	body := f.generator.AppendQueryJSON(nil, query)
	if err = sendRequest(http.MethodPost, f.url+"/v1/query", jsonType, body, &answer); err == nil && answer.Degraded {
		err = fmt.Errorf("the answer to %s is degraded", body)
	}
	return len(answer.Hits), err
}
