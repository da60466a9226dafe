package main

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// The index has one shard and no replica. It has terms for prefixes, and the defaults otherwise: a write is fsynced, and visible within a second.
const openSearchMapping = `{"settings": {"number_of_shards": 1, "number_of_replicas": 0}, "mappings": {"properties": {
	"caption": {"type": "text", "index_prefixes": {"min_chars": 2, "max_chars": 5}}, "language": {"type": "keyword"}, "creator": {"type": "keyword"},
	"topics": {"type": "keyword"}, "created_at": {"type": "long"}, "views": {"type": "long"}, "likes": {"type": "long"}, "hides": {"type": "long"}}}}`

// openSearchScore is the profile "hot" plus OpenSearch's own relevance.
const openSearchScore = `_score + Math.log(1 + Math.max(0, doc['views'].value + 10 * doc['likes'].value - 30 * doc['hides'].value)) / Math.log(2) + ` +
	`(doc['created_at'].value - 1.7e12) / 86400000.0`

// openSearch expands a typo to at most 50 words, which is its default, so its answers are not exact.
type openSearch struct {
	url       string
	generator *workload.Workload
	// isScored ranks by openSearchScore. Otherwise hits are sorted by their views, which is the least that a ranking by live counters can cost.
	isScored bool
}

func (o *openSearch) createCollection() error {
	return sendRequest(http.MethodPut, o.url+"/videos", jsonType, []byte(openSearchMapping), new(any))
}

// writeOps sums the increments of each item, because an update indexes the whole document again.
func (o *openSearch) writeOps(ops []workload.Op) error {
	var body []byte
	viewCounts := map[uint32]uint32{}
	for _, op := range ops {
		if op.Kind == workload.OpUpload {
			body = o.appendDocument(fmt.Appendf(body, "{\"index\":{\"_id\":\"v%d\"}}\n", op.Entity), op.Entity)
		} else {
			viewCounts[op.Entity] += op.Amount
		}
	}
	for _, item := range slices.Sorted(maps.Keys(viewCounts)) {
		body = fmt.Appendf(body, "{\"update\":{\"_id\":\"v%d\"}}\n{\"script\":{\"source\":\"ctx._source.views += params.n\",\"params\":{\"n\":%d}}}\n", item, viewCounts[item])
	}
	var response struct{ Errors bool }
	err := sendRequest(http.MethodPost, o.url+"/videos/_bulk?filter_path=errors", "application/x-ndjson", body, &response)
	if err == nil && response.Errors {
		err = errors.New("an op of a bulk request failed")
	}
	return err
}

func (o *openSearch) appendDocument(body []byte, index uint32) []byte {
	item, counters := o.generator.Item(index), o.generator.InitialCounters(index)
	caption, topics := o.generator.Caption(index, workload.Original), o.generator.Topics(index, workload.Original)
	body = fmt.Appendf(body, `{"caption":"%s","language":"%s","creator":"c%d","created_at":%d,"views":%d,"likes":%d,"hides":%d,"topics":[`,
		workload.AppendCaption(nil, item.Language, caption.Values()), workload.LanguageName(item.Language), item.Creator, item.CreatedAtMs, counters[0], counters[1], counters[2])
	for _, topic := range topics.Values() {
		body = fmt.Appendf(body, `"%s",`, workload.AppendTopic(nil, topic))
	}
	return append(body[:len(body)-1], "]}\n"...)
}

func formatMatch(query *workload.Query) string {
	switch typed := query.Typed; {
	case typed == nil:
		return fmt.Sprintf(`{"match":{"caption":{"query":"%s","operator":"and"}}}`, workload.AppendCaption(nil, query.Language, query.Words.Values()))
	case typed.Prefix:
		return fmt.Sprintf(`{"match_bool_prefix":{"caption":{"query":%q,"operator":"and"}}}`, typed.Text)
	default:
		return fmt.Sprintf(`{"match":{"caption":{"query":%q,"operator":"and","fuzziness":"AUTO:4,8"}}}`, typed.Text)
	}
}

func (o *openSearch) search(query *workload.Query) (hitCount int, err error) {
	language := fmt.Sprintf(`{"term":{"language":%q}}`, workload.LanguageName(query.Language))
	ranking := fmt.Sprintf(`"query":{"bool":{"filter":[%s,%s]}},"sort":[{"views":"desc"}]`, formatMatch(query), language)
	if o.isScored {
		ranking = fmt.Sprintf(`"query":{"script_score":{"query":{"bool":{"must":%s,"filter":%s}},"script":{"source":%q}}}`, formatMatch(query), language, openSearchScore)
	}
	body := fmt.Appendf(nil, `{"size":%d,"track_total_hits":false,"_source":["creator","views","likes","hides","caption"],%s}`, query.Limit, ranking)
	var answer struct{ Hits struct{ Hits []struct{} } }
	err = sendRequest(http.MethodPost, o.url+"/videos/_search", jsonType, body, &answer)
	return len(answer.Hits.Hits), err
}
