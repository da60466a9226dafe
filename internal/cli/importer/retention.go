package importer

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
)

// retentionRule is a parsed api.Retention. The zero value excludes nothing.
type retentionRule struct {
	api.Retention
	maxAge time.Duration
	cutoff time.Time // The cluster's at the start. It is later than maxAge gives if max_age has been raised.
}

func loadRetentionRule(ctx context.Context, cluster *client.Client, collection string, retention *api.Retention) (retentionRule, error) {
	if retention == nil {
		return retentionRule{}, nil
	}
	maxAge, err := time.ParseDuration(retention.MaxAge)
	if err != nil {
		return retentionRule{}, fmt.Errorf("retention.max_age of the collection: %w", err)
	}
	var answer api.IncrementsResponse // After a failure, maxAge alone decides.
	_ = cluster.Call(ctx, http.MethodPost, "/v1/increments", &api.IncrementsRequest{Collection: collection, IDs: []string{}}, &answer)
	return retentionRule{*retention, maxAge, answer.RetentionCutoff}, nil
}

// rowExpiry is what a row alone says about its entity's expiry.
type rowExpiry int

const (
	rowRetained rowExpiry = iota
	rowExpired
	rowUndated // The row does not assign the retention's field, so the stored time decides.
)

func (r *retentionRule) classifyOp(op *api.Op) rowExpiry {
	if r.Field == "" || len(op.Set)+len(op.Add)+len(op.InitialWeights) == 0 {
		return rowRetained
	}
	assigned, isAssigned := op.Set[r.Field]
	if !isAssigned {
		return rowUndated
	}
	text, _ := assigned.(string)
	if value, err := time.Parse(time.RFC3339, text); err != nil || time.Since(value) > r.maxAge || value.Before(r.cutoff) {
		return rowExpired
	}
	return rowRetained
}

// countUndatedRows adds the rows of j.undatedIDs whose entity a query does not find to the expired ones. It requires j.mutex.
func (j *importJob) countUndatedRows(ctx context.Context) {
	entities, _ := j.queryEntities(ctx, j.undatedIDs, []string{})
	for _, id := range j.undatedIDs {
		if _, isVisible := entities[id]; !isVisible {
			j.result.ExpiredRows++
		}
	}
	j.undatedIDs = j.undatedIDs[:0]
}
