package conformance

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
)

type goDriver struct {
	ctx     context.Context
	clients map[string]*client.Client
	lastOps []api.Op
}

func newGoDriver(t *testing.T) *goDriver {
	d := &goDriver{ctx: t.Context(), clients: map[string]*client.Client{}}
	t.Cleanup(func() {
		for _, database := range d.clients {
			database.Close()
		}
	})
	return d
}

func (d *goDriver) runCall(sent call) (reply, error) {
	result, err := d.callMethod(d.clients[sent.Client], sent)
	if _, isDegraded := errors.AsType[*client.DegradedError](err); err != nil && !(isDegraded && sent.AllowDegraded) {
		return reply{Error: describeError(err), Message: err.Error()}, nil
	}
	encoded, err := json.Marshal(result)
	return reply{Result: encoded}, err
}

func describeError(err error) string {
	if failed, ok := errors.AsType[*client.WriteError](err); ok {
		var words []string
		for _, failure := range failed.Failures {
			words = append(words, fmt.Sprintf("%d:%s", failure.Index, failure.Outcome))
		}
		return strings.Join(append(words, describeError(failed.Unwrap())), " ")
	}
	switch _, isDegraded := errors.AsType[*client.DegradedError](err); {
	case isDegraded:
		return "degraded"
	case errors.Is(err, client.ErrAmbiguousReuse):
		return "ambiguous"
	case errors.Is(err, client.ErrVisibilityUnsupported):
		return "visibility_unsupported"
	case client.GetCode(err) == "":
		return "transport"
	}
	return string(client.GetCode(err))
}

func connect(settings *connection) (*client.Client, error) {
	options := client.Options{
		URLs: settings.URLs, FallbackURLs: settings.FallbackURLs, Token: settings.Token,
		RequestTimeout: time.Duration(settings.RequestTimeoutMS) * time.Millisecond,
		RetryTimeout:   max(time.Duration(settings.RetryTimeoutMS)*time.Millisecond, time.Nanosecond), // 0 would select the default.
	}
	if settings.CAFile != "" {
		authority, err := os.ReadFile(settings.CAFile)
		if err != nil {
			return nil, err
		}
		options.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		options.TLS.RootCAs.AppendCertsFromPEM(authority)
	}
	return client.New(options)
}

func listHiddenOps(result client.WriteResult, err error) (any, error) {
	return append([]api.HiddenOp{}, result.Hidden...), err
}

func (d *goDriver) callMethod(database *client.Client, sent call) (result any, err error) {
	switch sent.Method {
	case "connect":
		d.clients[sent.Client], err = connect(sent.Connection)
		return nil, err
	case "put_schema":
		schema, err := database.PutSchema(d.ctx, sent.Collection, *sent.Schema)
		if err != nil {
			return nil, err
		}
		return schema.Version, nil
	case "write":
		d.lastOps = slices.Clone(sent.Ops)
		return listHiddenOps(database.WriteWithOptions(d.ctx, client.WriteOptions{Visibility: sent.Visibility}, d.lastOps...))
	case "repeat":
		var ops []api.Op
		for _, index := range sent.Indexes {
			ops = append(ops, d.lastOps[index])
		}
		return listHiddenOps(database.WriteWithResult(d.ctx, ops...))
	case "write_each":
		return d.writeEach(database, sent)
	case "create_batch":
		batch, err := database.NewBatch(d.ctx, sent.Ops...)
		if err != nil {
			return nil, err
		}
		batch.Visibility = sent.Visibility
		text, err := json.Marshal(batch)
		return string(text), err
	case "write_batch":
		var batch client.Batch
		if err := json.Unmarshal([]byte(sent.Text), &batch); err != nil {
			return nil, err
		}
		return listHiddenOps(database.WriteBatch(d.ctx, &batch))
	case "get_token":
		return database.AfterToken(), nil
	case "observe_token":
		database.ObserveToken(sent.Text)
		return nil, nil
	}
	return d.callReadMethod(database, sent)
}

func (d *goDriver) writeEach(database *client.Client, sent call) (any, error) {
	writer, results := database.NewWriter(d.ctx, client.WriterOptions{Visibility: sent.Visibility}), make([]error, len(sent.Ops))
	for index, op := range sent.Ops {
		if err := writer.AddFunc(op, func(err error) { results[index] = err }); err != nil {
			results[index] = err
		}
	}
	err, failedIndexes := writer.Close(), []int{}
	for index, result := range results {
		if result != nil {
			failedIndexes = append(failedIndexes, index)
		}
	}
	return failedIndexes, err
}

func (d *goDriver) callReadMethod(database *client.Client, sent call) (any, error) {
	values := []any{}
	switch sent.Method {
	case "get_fields":
		entity, err := database.GetEntity(d.ctx, sent.Collection, sent.ID, readDeadline)
		if entity == nil {
			return nil, err
		}
		return entity.Fields, err
	case "query":
		answer, err := database.Query(d.ctx, *sent.Query)
		if answer == nil {
			return nil, err
		}
		for _, hit := range answer.Hits {
			values = append(values, map[string]any{"id": hit.ID, "fields": hit.Fields})
		}
		return values, err
	case "scroll":
		for page, err := range database.ScrollPages(d.ctx, *sent.Query) {
			if page == nil || err != nil && !sent.AllowDegraded {
				return nil, err
			}
			ids := []string{}
			for _, hit := range page.Hits {
				ids = append(ids, hit.ID)
			}
			values = append(values, ids)
		}
		return values, nil
	case "export":
		var text bytes.Buffer
		_, err := database.Export(d.ctx, sent.Collection, &text)
		for line := range bytes.Lines(text.Bytes()) {
			values = append(values, json.RawMessage(line))
		}
		return values, err
	}
	return nil, fmt.Errorf("method %q is unknown", sent.Method)
}
