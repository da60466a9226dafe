package mutation

// IgnoreSimilarityInBounds lets a search end, and a top tier prove a page, as if no cosine were positive.
var IgnoreSimilarityInBounds = NewBug("ignore similarity in bounds", "model/query/bonus.go", "maxBonus += plan.Similarity.Weight", "maxBonus += 0")
