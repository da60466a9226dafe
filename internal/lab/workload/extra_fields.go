package workload

import "github.com/feeddb/feeddb/api"

// ExtraFields is a set of item fields that the standard data set lacks. No write changes them after the upload.
type ExtraFields uint8

// The extra fields.
const (
	// HashtagField is the keywords field "hashtags".
	HashtagField ExtraFields = 1 << iota
	// AudienceFields are the keyword "country" and the number "age_rating".
	AudienceFields
	// EmbeddingField is the vector "embedding". Unlike the others, OpReplaceEmbedding changes it.
	EmbeddingField
	// FuzzyCaption adds no field, and makes "caption" fuzzy.
	FuzzyCaption
)

const (
	hashtagCount        = 60_000
	maxItemHashtagCount = 4
	countryCount        = 200
)

var (
	ageRatings            = [...]uint8{0, 7, 13, 16, 18}
	hashtagDistribution   = newZipf(hashtagCount)
	countryDistribution   = newZipf(countryCount)
	ageRatingDistribution = newZipf(uint32(len(ageRatings)))
)

// Audience holds an item's country and age rating, or a viewer's country and highest allowed age rating.
type Audience struct{ Country, AgeRating uint8 }

// Hashtags returns an item's 0 to 4 hashtags.
func (w *Workload) Hashtags(index uint32) Terms {
	random := w.deriveRandom(purposeHashtags, uint64(index))
	return drawDistinctTerms[uint16](&random, hashtagDistribution, random.Uint32N(maxItemHashtagCount+1))
}

// ItemAudience returns an item's audience. The lowest age rating is the most frequent.
func (w *Workload) ItemAudience(index uint32) Audience {
	random := w.deriveRandom(purposeItemAudience, uint64(index))
	return Audience{uint8(countryDistribution.drawRank(&random)), ageRatings[ageRatingDistribution.drawRank(&random)]}
}

// ViewerAudience returns a viewer's audience. The highest age rating is the most frequent.
func (w *Workload) ViewerAudience(viewer uint32) Audience {
	random := w.deriveRandom(purposeViewerAudience, uint64(viewer))
	return Audience{uint8(countryDistribution.drawRank(&random)), ageRatings[ageRatingDistribution.count-1-ageRatingDistribution.drawRank(&random)]}
}

// BuildItemSchema returns ItemSchema with the data set's ExtraFields and the given profiles.
func (w *Workload) BuildItemSchema(profiles ...*Profile) api.Schema {
	schema := ItemSchema()
	if w.ExtraFields&HashtagField != 0 {
		schema.Fields["hashtags"] = api.Field{Type: "keywords"}
	}
	if w.ExtraFields&AudienceFields != 0 {
		schema.Fields["country"], schema.Fields["age_rating"] = api.Field{Type: "keyword"}, api.Field{Type: "number"}
	}
	schema.Fields["caption"] = api.Field{Type: "text", Fuzzy: w.ExtraFields&FuzzyCaption != 0}
	if w.ExtraFields&EmbeddingField != 0 {
		schema.Fields["embedding"] = api.Field{Type: "vector", Dimensions: EmbeddingDimensions}
	}
	for _, profile := range profiles {
		schema.RankProfiles[profile.Name] = profile.buildDefinition()
	}
	return schema
}
