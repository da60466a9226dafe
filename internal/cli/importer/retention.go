package importer

import (
	"fmt"
	"time"

	"github.com/feeddb/feeddb/api"
)

// retentionRule is a parsed api.Retention. The zero value excludes nothing.
type retentionRule struct {
	api.Retention
	maxAge time.Duration
}

func newRetentionRule(retention *api.Retention) (retentionRule, error) {
	if retention == nil {
		return retentionRule{}, nil
	}
	maxAge, err := time.ParseDuration(retention.MaxAge)
	if err != nil {
		return retentionRule{}, fmt.Errorf("retention.max_age of the collection: %w", err)
	}
	return retentionRule{*retention, maxAge}, nil
}

// excludesOp reports whether a converted row lacks a time within the retention, by the local clock.
func (r *retentionRule) excludesOp(op *api.Op) bool {
	if r.Field == "" {
		return false
	}
	text, _ := op.Set[r.Field].(string)
	value, err := time.Parse(time.RFC3339, text)
	return err != nil || time.Since(value) > r.maxAge
}
