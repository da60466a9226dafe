package workload

import (
	"encoding/hex"
	"strconv"
	"time"
)

// This file renders request bodies without allocating. No generated string needs escaping.

// CounterNames holds the field names of Counters.
var CounterNames = [len(Counters{})]string{"views", "likes", "hides"}

func appendStrings(buffer []byte, parts ...string) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

// closeList replaces the trailing comma of an array or object, if any, with closer.
func closeList(buffer []byte, closer byte) []byte {
	if buffer[len(buffer)-1] == ',' {
		buffer = buffer[:len(buffer)-1]
	}
	return append(buffer, closer)
}

// appendIDMember appends `"name":[ids],`.
func appendIDMember(buffer []byte, name string, prefix byte, indexes ...uint32) []byte {
	buffer = appendStrings(buffer, `"`, name, `":[`)
	for _, index := range indexes {
		buffer = append(AppendID(append(buffer, '"'), prefix, index), `",`...)
	}
	return append(closeList(buffer, ']'), ',')
}

// AppendWriteJSON appends the body of POST /v1/write. after is a token or empty.
func (w *Workload) AppendWriteJSON(buffer []byte, ops []Op, visibility Visibility, after []byte) []byte {
	buffer = append(buffer, '{')
	if visibility != Immediate {
		buffer = appendStrings(buffer, `"visibility":"`, visibility.String(), `",`)
	}
	if len(after) > 0 {
		buffer = append(append(append(buffer, `"after":"`...), after...), `",`...)
	}
	buffer = append(buffer, `"ops":[`...)
	for index := range ops {
		buffer = append(w.AppendOpJSON(buffer, &ops[index]), ',')
	}
	return append(closeList(buffer, ']'), '}')
}

// AppendOpJSON appends one element of a write's "ops".
func (w *Workload) AppendOpJSON(buffer []byte, op *Op) []byte {
	collection, prefix := w.ItemCollection, byte(ItemPrefix)
	if op.Kind.IsViewerOp() {
		collection, prefix = w.ViewerCollection, ViewerPrefix
	}
	buffer = appendStrings(buffer, `{"collection":"`, collection, `","id":"`)
	buffer = append(AppendID(buffer, prefix, op.Entity), `",`...)
	if op.HasID() {
		buffer = append(appendUUID(append(buffer, `"op_id":"`...), &op.ID), `",`...)
	}
	switch op.Kind {
	case OpView, OpLike, OpHideCount:
		buffer = appendStrings(buffer, `"increment":{"`, CounterNames[op.Kind], `":`)
		buffer = strconv.AppendUint(buffer, uint64(op.Amount), 10)
	case OpUpload:
		buffer = w.appendUpload(buffer, op.Entity)
	case OpEdit:
		buffer = w.appendRevision(buffer, op.Entity, Edited)
	case OpReplaceEmbedding:
		buffer = appendEmbedding(append(buffer, `"set":{`...), "embedding", w.ItemEmbedding(op.Entity, Edited))
	case OpDelete:
		return append(buffer, `"delete":true}`...)
	case OpAddSeen:
		buffer = appendIDMember(append(buffer, `"add":{`...), "seen", ItemPrefix, op.Element)
	case OpAddHidden:
		buffer = appendIDMember(append(buffer, `"add":{`...), "hidden", ItemPrefix, op.Element)
	case OpFollow:
		buffer = appendIDMember(append(buffer, `"add":{`...), "follows", CreatorPrefix, op.Element)
	case OpUnfollow:
		buffer = appendIDMember(append(buffer, `"remove":{`...), "follows", CreatorPrefix, op.Element)
	case OpCreateViewer:
		buffer = appendIDMember(append(buffer, `"add":{`...), "follows", CreatorPrefix, op.Lists.Follows...)
		buffer = appendIDMember(buffer, "hidden", ItemPrefix, op.Lists.Hidden...)
		buffer = appendIDMember(buffer, "seen", ItemPrefix, op.Lists.Seen...)
	case OpSetInterests:
		buffer = w.appendInterests(buffer, op.Entity)
	case OpSwipe:
		buffer = appendSwipe(buffer, op.Element)
	case OpImportSeen:
		buffer = appendIDMember(append(buffer, `"add":{`...), "seen", ItemPrefix, op.Lists.Seen...)
	}
	return append(closeList(buffer, '}'), '}')
}

func appendUUID(buffer []byte, id *[16]byte) []byte {
	buffer = hex.AppendEncode(buffer, id[:4])
	for _, group := range [...][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		buffer = hex.AppendEncode(append(buffer, '-'), group)
	}
	return buffer
}

// appendRevision appends an unclosed "set" object with the topics and the caption.
func (w *Workload) appendRevision(buffer []byte, index uint32, revision Revision) []byte {
	topics, caption := w.Topics(index, revision), w.Caption(index, revision)
	buffer = append(buffer, `"set":{"topics":[`...)
	for _, topic := range topics.Values() {
		buffer = append(AppendTopic(append(buffer, '"'), topic), `",`...)
	}
	buffer = append(closeList(buffer, ']'), `,"caption":"`...)
	return append(AppendCaption(buffer, w.Item(index).Language, caption.Values()), '"')
}

// appendUpload appends the "set" object and an unclosed "initial" object.
func (w *Workload) appendUpload(buffer []byte, index uint32) []byte {
	item := w.Item(index)
	buffer = w.appendExtraFields(append(w.appendRevision(buffer, index, Original), ','), index)
	buffer = AppendID(append(buffer, `"creator":"`...), CreatorPrefix, item.Creator)
	buffer = appendStrings(buffer, `","language":"`, LanguageName(item.Language), `","created_at":"`)
	buffer = append(appendTimestamp(buffer, item.CreatedAtMs), `"},"initial":{`...)
	for counter, value := range w.InitialCounters(index) {
		buffer = append(strconv.AppendInt(appendStrings(buffer, `"`, CounterNames[counter], `":`), value, 10), ',')
	}
	return buffer
}

// appendExtraFields appends members of an upload's "set" object, each followed by a comma.
func (w *Workload) appendExtraFields(buffer []byte, index uint32) []byte {
	if w.ExtraFields&HashtagField != 0 {
		hashtags, numbers := w.Hashtags(index), make([]uint32, 0, maxItemHashtagCount)
		for _, hashtag := range hashtags.Values() {
			numbers = append(numbers, uint32(hashtag))
		}
		buffer = appendIDMember(buffer, "hashtags", hashtagPrefix, numbers...)
	}
	if w.ExtraFields&EmbeddingField != 0 {
		buffer = appendEmbedding(buffer, "embedding", w.ItemEmbedding(index, Original))
	}
	if w.ExtraFields&AudienceFields != 0 {
		audience := w.ItemAudience(index)
		buffer = AppendID(append(buffer, `"country":"`...), countryPrefix, uint32(audience.Country))
		buffer = append(strconv.AppendUint(append(buffer, `","age_rating":`...), uint64(audience.AgeRating), 10), ',')
	}
	return buffer
}

func appendTimestamp(buffer []byte, unixMs int64) []byte {
	return time.UnixMilli(unixMs).UTC().AppendFormat(buffer, time.RFC3339Nano)
}

// AppendQueryJSON appends the body of POST /v1/query.
func (w *Workload) AppendQueryJSON(buffer []byte, query *Query) []byte {
	profile := "hot"
	if query.Profile != nil {
		profile = query.Profile.Name
	}
	buffer = appendStrings(buffer, `{"collection":"`, w.ItemCollection, `","rank_profile":"`, profile, `","limit":`)
	buffer = strconv.AppendInt(buffer, int64(query.Limit), 10)
	buffer = append(strconv.AppendInt(append(buffer, `,"deadline_ms":`...), query.Deadline.Milliseconds(), 10), ',')
	if query.HasViewer {
		buffer = AppendID(appendStrings(buffer, `"viewer":{"collection":"`, w.ViewerCollection, `","id":"`), ViewerPrefix, query.Viewer)
		buffer = appendExclusions(append(buffer, `"},`...), query.Page)
	}
	if query.IsCounted {
		buffer = append(buffer, `"count":true,`...)
	}
	if query.IsTraced {
		buffer = append(buffer, `"explain":true,`...)
	}
	extraField := ""
	switch query.Kind {
	case QueryFeed:
		buffer = appendFilters(appendSources(buffer, query), query)
	case QueryPersonalised:
		buffer = appendFilters(w.appendPersonalisation(buffer, query), query)
	case QuerySearch:
		buffer, extraField = appendFilters(appendSearchText(buffer, query), query), `,"caption"`
	case QueryLookup, QueryEntity:
		buffer = appendIDMember(buffer, "ids", ItemPrefix, query.Items...)
	case QueryFollowing:
		buffer = append(buffer, `"sources":[{"field":"creator","in_viewer":"follows"}],`...)
	case QueryCreator:
		buffer = append(appendKeywordFilter(append(buffer, `"filters":[`...), "creator", CreatorPrefix, query.Creator), `],`...)
	case QueryHashtag:
		buffer = append(appendKeywordFilter(append(buffer, `"filters":[`...), "hashtags", hashtagPrefix, uint32(query.Hashtag)), `],`...)
	}
	return appendStrings(buffer, `"fields":["creator","views","likes","hides"`, extraField, `]}`)
}

var eighths = [8]string{"", ".125", ".25", ".375", ".5", ".625", ".75", ".875"}

// closeSource appends a source's boost, which is a non-negative multiple of 0.125, and a comma.
func closeSource(buffer []byte, boost float64) []byte {
	boostEighths := int64(boost * 8)
	return appendStrings(strconv.AppendInt(append(buffer, `"boost":`...), boostEighths/8, 10), eighths[boostEighths%8], `},`)
}

func appendSources(buffer []byte, query *Query) []byte {
	if query.Mix != MixNone {
		return appendComposition(buffer, query)
	}
	if query.Weights != nil {
		return appendWeightedSources(buffer, query.Weights)
	}
	buffer = append(buffer, `"sources":[`...)
	for position, topic := range query.Topics.Values() {
		buffer = closeSource(openTopicSource(buffer, []uint16{topic}), query.Boosts[position])
	}
	if !query.IgnoresFollows {
		buffer = append(strconv.AppendInt(append(buffer, `{"field":"creator","in_viewer":"follows","boost":`...), FollowBoost, 10), `},`...)
	}
	return append(strconv.AppendInt(append(buffer, `{"boost":`...), CatchAllBoost-query.CatchAllPenalty, 10), `}],`...)
}

func appendKeywordFilter(buffer []byte, field string, prefix byte, number uint32) []byte {
	return append(AppendID(appendStrings(buffer, `{"field":"`, field, `","in":["`), prefix, number), `"]}`...)
}

func appendFilters(buffer []byte, query *Query) []byte {
	buffer = appendStrings(buffer, `"filters":[{"field":"language","in":["`, LanguageName(query.Language), `"]}`)
	if query.CreatedBeforeMs != 0 {
		buffer = appendTimestamp(append(buffer, `,{"field":"created_at","gte":"`...), query.CreatedFromMs)
		buffer = appendTimestamp(append(buffer, `"},{"field":"created_at","lt":"`...), query.CreatedBeforeMs)
		buffer = append(buffer, `"}`...)
	}
	if query.HasAudience {
		buffer = appendKeywordFilter(append(buffer, ','), "country", countryPrefix, uint32(query.Audience.Country))
		buffer = append(strconv.AppendUint(append(buffer, `,{"field":"age_rating","lte":`...), uint64(query.Audience.AgeRating), 10), '}')
	}
	if query.MinViews != 0 {
		buffer = append(strconv.AppendInt(append(buffer, `,{"field":"views","gte":`...), query.MinViews, 10), '}')
	}
	if query.ViewLimit != 0 {
		buffer = append(strconv.AppendInt(append(buffer, `,{"field":"views","lt":`...), query.ViewLimit, 10), '}')
	}
	if query.MinLikes != 0 {
		buffer = append(strconv.AppendInt(append(buffer, `,{"field":"likes","gte":`...), query.MinLikes, 10), '}')
	}
	return append(buffer, `],`...)
}

func appendExclusions(buffer []byte, page *Page) []byte {
	if page != nil && len(page.ShownItems) == 0 {
		buffer = strconv.AppendFloat(append(buffer, `"page_after":{"score":`...), page.LastScore, 'f', -1, 64)
		buffer = append(AppendID(append(buffer, `,"id":"`...), ItemPrefix, page.LastItem), `"},`...)
	}
	buffer = append(buffer, `"exclude":{`...)
	if page != nil && len(page.ShownItems) > 0 && page.Cursor == "" {
		buffer = appendIDMember(buffer, "ids", ItemPrefix, page.ShownItems...)
	}
	return append(buffer, `"viewer_fields":["hidden","seen"]},`...)
}
