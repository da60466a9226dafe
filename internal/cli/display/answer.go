package display

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/feeddb/feeddb/api"
)

// PrintAnswer writes the hits and the coverage of a query. With nil fieldNames it shows every field.
func (p *Printer) PrintAnswer(answer *api.QueryResponse, fieldNames []string) {
	if fieldNames == nil {
		allFields := api.Fields{}
		for _, hit := range answer.Hits {
			maps.Copy(allFields, hit.Fields)
		}
		fieldNames = slices.Sorted(maps.Keys(allFields))
	}
	rows := [][]string{append([]string{"id", "score"}, fieldNames...)}
	for _, hit := range answer.Hits {
		row := []string{hit.ID, strconv.FormatFloat(hit.Score, 'f', 3, 64)}
		for _, name := range fieldNames {
			row = append(row, truncateCell(formatField(hit.Fields, name)))
		}
		if hit.Deleted {
			row[0] += " (deleted)"
		}
		if hit.Explored {
			row[0] += " (explored)"
		}
		rows = append(rows, row)
	}
	if slices.ContainsFunc(answer.Hits, func(hit api.Hit) bool { return hit.Source != "" }) {
		rows[0] = slices.Insert(rows[0], 2, "source")
		for index, hit := range answer.Hits {
			rows[index+1] = slices.Insert(rows[index+1], 2, truncateCell(hit.Source))
		}
	}
	if len(answer.Hits) > 0 {
		p.PrintTable(rows)
	}
	if len(answer.Omitted) > 0 {
		p.printOmissions(answer.Omitted)
	}
	if len(answer.Explain) > 0 {
		p.printCalls(answer.Explain)
	}
	p.PrintSummary(answer)
}

// PrintSummary writes the number of hits, the time and the coverage of a query.
func (p *Printer) PrintSummary(answer *api.QueryResponse) {
	p.Printf("%s in %.1f ms: ", FormatCount(len(answer.Hits), "hit"), answer.TookMS)
	p.printCoverage(answer.Coverage)
	if answer.Count != nil {
		p.Printf("  Matches: %s.\n", describeMatchCount(answer.Count))
	}
	if answer.ViewerMissing {
		p.Printf("  The viewer's shard is missing, so the query ran with empty lists.\n")
	} else if answer.ViewerFound != nil && !*answer.ViewerFound {
		p.Printf("  The viewer is unknown or purged, so the query ran with empty lists.\n")
	}
	if answer.SimilarityUsed != nil && !*answer.SimilarityUsed {
		p.Printf("  The query has no vector of the viewer, so every cosine is 0.\n")
	}
	if answer.Approximate != nil && *answer.Approximate {
		p.Printf("  The page is approximate: better hits may be absent. --exact proves it.\n")
	}
	if answer.NextCursor != "" {
		p.Printf("Next page: --cursor %s\n", answer.NextCursor)
	}
}

func (p *Printer) printOmissions(omissions []api.Omission) {
	rows := [][]string{{"omitted id", "reason"}}
	for _, omission := range omissions {
		rows = append(rows, []string{omission.ID, omission.Reason})
	}
	p.PrintTable(rows)
}

func describeMatchCount(count *api.Count) string {
	switch value := strconv.FormatInt(count.Value, 10); {
	case count.AtLeast:
		return "at least " + value
	case count.Exact:
		return value
	default:
		return "about " + value
	}
}

// PrintEntity writes the untruncated fields and the coverage of an entity read.
func (p *Printer) PrintEntity(entity *api.EntityResponse) {
	rows := [][]string{{"field", "value"}}
	for _, name := range slices.Sorted(maps.Keys(entity.Fields)) {
		rows = append(rows, []string{name, formatField(entity.Fields, name)})
	}
	if len(entity.Fields) > 0 {
		p.PrintTable(rows)
	}
	if entity.Deleted {
		p.Printf("The entity is deleted.\n")
	}
	p.Printf("Shard %d: ", entity.Shard)
	p.printCoverage(entity.Coverage)
}

func (p *Printer) printCoverage(coverage api.Coverage) {
	if !coverage.Degraded {
		p.Printf("%s\n", p.ApplyStyle(StyleHealthy, "complete"))
		return
	}
	p.Printf("%s (%s)\n", p.ApplyStyle(StyleAlert, "*** DEGRADED ***"), strings.Join(coverage.Reasons, ", "))
	if shards := coverage.MissingShards; len(shards) > 0 {
		p.Printf("  %s MISSING, absent from this answer: %s\n", FormatCount(len(shards), "shard"), FormatShards(shards))
	}
	if shards := coverage.StaleShards; len(shards) > 0 {
		p.Printf("  %s STALE, included but up to %.1f s behind: %s\n", FormatCount(len(shards), "shard"), float64(coverage.MaxLagMS)/1000, FormatShards(shards))
	}
}

func (p *Printer) printCalls(calls []api.CallTrace) {
	rows := [][]string{{"node", "purpose", "outcome", "shards", "candidates", "hits", "sent_ms", "took_ms", "node_ms"}}
	for _, call := range calls {
		rows = append(rows, []string{
			call.Node, call.Purpose, call.Outcome, strconv.Itoa(call.Shards), strconv.Itoa(call.Candidates), strconv.Itoa(call.Hits),
			formatMilliseconds(call.SentMS), formatMilliseconds(call.TookMS), formatMilliseconds(call.NodeMS),
		})
	}
	p.Printf("\n")
	p.PrintTable(rows)
}

func formatMilliseconds(milliseconds float64) string {
	return strconv.FormatFloat(milliseconds, 'f', 2, 64)
}

// formatField writes strings and lists of strings without quotes, and other values as JSON.
func formatField(fields api.Fields, name string) string {
	if strings.HasPrefix(string(fields[name]), `"`) {
		return fields.String(name)
	}
	if elements := fields.Strings(name); elements != nil {
		return strings.Join(elements, ", ")
	}
	return string(fields[name])
}
