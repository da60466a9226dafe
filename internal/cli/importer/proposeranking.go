package importer

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/feeddb/feeddb/api"
)

const relatedNames = `author|user|account|owner|creator|uploader|poster|channel|profile|artist|seller|publisher|subreddit|community|` +
	`member|commenter|reviewer|sender|customer|host|blogger|streamer`

// These match the result of splitWords.
var (
	engagementNamePattern = regexp.MustCompile(`\b(score|(view|play|like|share|click|stream|download|impression|comment|answer|retweet|repost|quote|favou?rite|fav|vote|upvote|up|` +
		`point|star|reaction|bookmark|save|boost|reblog|clap|heart|fork|listen|read|visit|purchase|award|rating|review|descendant|digg|collect)s?|repl(y|ies)|watches|completions)\b`)
	negativeNamePattern = regexp.MustCompile(`\b((dislike|downvote|hide|report|skip)s?|down votes?|downs)\b`)
	// attributeNamePattern matches integers that count no events.
	attributeNamePattern = regexp.MustCompile(`^(is|has|can|allows?)\b|^hide (score|likes)|\bto$|\b(rank|position|index|unnamed|version|status|type|level|depth|zip|page|edited|month|day|hour|utc|at|` +
		`disabled|enabled|allowed|hidden|locked|limit|flag)\b`)
	// relatedNamePattern matches the name of another entity beside one of its properties, as in author_created_utc.
	relatedNamePattern = regexp.MustCompile(`^(` + relatedNames + `|parent|original|quoted|retweeted|in reply to) | (` + relatedNames + `)$`)

	creationNamePattern = regexp.MustCompile(`\b(creat|publi|pub|post|upload|submi|releas|sent\b)`)
	ownTimeNamePattern  = regexp.MustCompile(`^(date|time|timestamp|datetime|ts|(creat|publish|posted|upload|submi|sent|opened).*)$`)
	changeNamePattern   = regexp.MustCompile(`\b(updat|modif|edit|chang|last|activ)`)
	// incidentalNamePattern matches times that say nothing about an item's age.
	incidentalNamePattern = regexp.MustCompile(`\b(retriev|crawl|scrap|fetch|ingest|import|export|index|sync|snapshot|access|delet|remov|clos|archiv|expir|bann|lock|birth|dob\b|trending)`)
)

// itemNames are qualifiers that usually name the row's own entity, as in video_created_at.
var itemNames = []string{"video", "post", "item", "tweet", "comment", "article", "story", "track", "episode", "photo", "clip", "review", "message", "question"}

// proposedField is a column with the field that it is proposed as.
type proposedField struct {
	*columnProfile
	name, fieldType string
	words           string // Of name.
}

// describesRelatedEntity reports whether the field is a property of another entity than those named by subjectWords.
func (f proposedField) describesRelatedEntity(subjectWords string) bool {
	match := relatedNamePattern.FindStringSubmatch(f.words)
	return match != nil && !strings.Contains(subjectWords, match[1]+match[2])
}

// findQualifier returns the first word of a name like repo_created_at, which says whose time of creation it is, or "".
func (f proposedField) findQualifier() string {
	first, rest, _ := strings.Cut(f.words, " ")
	isAboutTime := timeNamePattern.MatchString(first) || changeNamePattern.MatchString(first) || first == "first"
	if f.fieldType != "timestamp" || isAboutTime || !creationNamePattern.MatchString(rest) {
		return ""
	}
	return first
}

// removeQualifiedFields finds related entities that relatedNamePattern lacks. If the row has a time of its own, as in opened_at,
// then repo_created_at and every other field that starts with repo belong to another entity.
func removeQualifiedFields(fields []proposedField, subjectWords string) []proposedField {
	var qualifiers []string
	hasOwnTime := false
	for _, field := range fields {
		switch qualifier := field.findQualifier(); {
		case qualifier == "":
			hasOwnTime = hasOwnTime || field.fieldType == "timestamp" && ownTimeNamePattern.MatchString(field.words)
		case strings.Contains(subjectWords, qualifier), slices.Contains(itemNames, qualifier):
			hasOwnTime = true
		default:
			qualifiers = append(qualifiers, qualifier)
		}
	}
	return slices.DeleteFunc(fields, func(field proposedField) bool {
		first, _, _ := strings.Cut(field.words, " ")
		return hasOwnTime && slices.Contains(qualifiers, first)
	})
}

// proposeRanking uses only the fields that describe the row's own entity.
func proposeRanking(fields []proposedField, rowCount int, options *Options) (ranking api.RankProfile) {
	subjectWords := splitWords(options.Collection + " " + options.IDColumn)
	fields = slices.DeleteFunc(fields, func(field proposedField) bool { return field.describesRelatedEntity(subjectWords) })
	fields = removeQualifiedFields(fields, subjectWords)
	ranking.Weights = proposeWeights(fields)
	if ranking.TimeField = proposeTimeField(fields, rowCount, options); ranking.TimeField != "" {
		ranking.HalfLife = "24h"
	}
	return ranking
}

// proposeWeights weights the counters that are named like engagement. If there are none, it weights those that may count events.
func proposeWeights(fields []proposedField) (weights map[string]float64) {
	var unknownNames []string
	hasEngagement := false
	for _, field := range fields {
		switch {
		case field.fieldType != "counter", attributeNamePattern.MatchString(field.words):
		case negativeNamePattern.MatchString(field.words):
			putEntry(&weights, field.name, -1)
		case engagementNamePattern.MatchString(field.words):
			putEntry(&weights, field.name, 1)
			hasEngagement = true
		case field.recentInstantCount == 0 || countNamePattern.MatchString(field.words):
			unknownNames = append(unknownNames, field.name)
		}
	}
	if !hasEngagement {
		for _, name := range unknownNames {
			putEntry(&weights, name, 1)
		}
	}
	return weights
}

// proposeTimeField returns the timestamp that most likely is the time of creation, or "".
// A row without that timestamp ranks as of 1970, so nine rows in ten must have it, or all but one.
func proposeTimeField(fields []proposedField, rowCount int, options *Options) string {
	var candidates, sparseFields []proposedField
	for _, field := range fields {
		switch {
		case field.fieldType != "timestamp", field.hasFutureInstant, incidentalNamePattern.MatchString(field.words):
		case rowCount-field.matchCounts["timestamp"] > max(rowCount/10, 1):
			sparseFields = append(sparseFields, field)
		default:
			candidates = append(candidates, field)
		}
	}
	if len(candidates) > 0 {
		return slices.MinFunc(candidates, compareTimeFields).name
	}
	for _, field := range sparseFields {
		options.warnf("column %q is not proposed as the time_field, because only %d of %d rows have a time in it", field.column, field.matchCounts["timestamp"], rowCount)
	}
	return ""
}

// compareTimeFields puts times of creation first and times of a change last. Among equals, a name without a qualifier comes first.
func compareTimeFields(a, b proposedField) int {
	getPenalty := func(field proposedField) int {
		switch {
		case changeNamePattern.MatchString(field.words):
			return 2
		case creationNamePattern.MatchString(field.words):
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(getPenalty(a), getPenalty(b)), cmp.Compare(strings.Count(a.words, " "), strings.Count(b.words, " ")))
}
