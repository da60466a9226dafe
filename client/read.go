package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/feeddb/feeddb/api"
)

// DegradedError accompanies an answer that lacks shards or includes stale ones.
// The answer that is returned with it is usable.
type DegradedError struct{ api.Coverage }

func (e *DegradedError) Error() string {
	return fmt.Sprintf("degraded answer: %d missing and %d stale shards (%s)",
		len(e.MissingShards), len(e.StaleShards), strings.Join(e.Reasons, ", "))
}

// ShardMissingError wraps an *api.Error with api.CodeShardMissing, and names the shards and the reasons.
type ShardMissingError struct {
	api.Coverage
	cause error
}

func (e *ShardMissingError) Error() string { return e.cause.Error() }

func (e *ShardMissingError) Unwrap() error { return e.cause }

func addCoverage(err error, coverage api.Coverage) error {
	if GetCode(err) == api.CodeShardMissing {
		return &ShardMissingError{coverage, err}
	}
	return err
}

// Query runs a feed or search query. Unless Options.AllowDegraded is set, a degraded answer is
// returned together with a *DegradedError. With any other error the answer is nil.
func (c *Client) Query(ctx context.Context, query api.QueryRequest) (*api.QueryResponse, error) {
	for index, source := range query.Sources {
		if source.Field != "" && !hasCondition(source) {
			query.Sources = slices.Clone(query.Sources)
			query.Sources[index].Text = " " // It is blank too, and the encoder does not omit it.
		}
	}
	var answer api.QueryResponse
	outgoing := c.newReadRequest(http.MethodPost, "/v1/query", time.Duration(query.DeadlineMS)*time.Millisecond)
	if err := c.call(ctx, outgoing, &query, &answer); err != nil {
		return nil, addCoverage(err, answer.Coverage)
	}
	return &answer, c.checkCoverage(answer.Coverage)
}

// GetEntity reads one entity, with its sets. A deadline of 0 selects the server's default.
// If the entity is not visible, the answer's Fields is nil and that is not an error.
// Like Query, it returns a *DegradedError with an answer from a stale shard.
func (c *Client) GetEntity(ctx context.Context, collection, id string, deadline time.Duration) (*api.EntityResponse, error) {
	return c.ReadEntity(ctx, collection, id, EntityOptions{Deadline: deadline})
}

// EntityOptions are the parameters of ReadEntity.
type EntityOptions struct {
	Deadline time.Duration // 0 selects the server's default.
	Fields   []string      // nil selects all.
	// IncludeDeleted also finds a deleted entity, whose answer has Deleted set. It needs the write token.
	IncludeDeleted bool
}

// ReadEntity is GetEntity with options.
func (c *Client) ReadEntity(ctx context.Context, collection, id string, options EntityOptions) (*api.EntityResponse, error) {
	parameters := url.Values{}
	if options.Deadline != 0 {
		parameters.Set("deadline_ms", strconv.FormatInt(options.Deadline.Milliseconds(), 10))
	}
	if options.Fields != nil {
		parameters.Set("fields", strings.Join(options.Fields, ","))
	}
	if options.IncludeDeleted {
		parameters.Set("include_deleted", "true")
	}
	path := strings.TrimSuffix(getCollectionPath(collection)+"/entities/"+url.PathEscape(id)+"?"+parameters.Encode(), "?")
	var answer api.EntityResponse
	err := c.call(ctx, c.newReadRequest(http.MethodGet, path, options.Deadline), nil, &answer)
	if err != nil && GetCode(err) != api.CodeEntityNotFound {
		return nil, addCoverage(err, answer.Coverage)
	}
	return &answer, c.checkCoverage(answer.Coverage)
}

func (c *Client) newReadRequest(method, path string, deadline time.Duration) request {
	deadline = cmp.Or(max(deadline, 0), api.DefaultDeadline)
	return request{method: method, path: path, readDeadline: deadline, timeout: deadline + c.options.ReadTimeoutMargin}
}

func (c *Client) checkCoverage(coverage api.Coverage) error {
	if coverage.Degraded && !c.options.AllowDegraded {
		return &DegradedError{coverage}
	}
	return nil
}

func hasCondition(source api.Source) bool {
	return source.In != nil || source.WeightedBy != nil || source.InViewer+source.Text+source.WeightedByViewer != ""
}
