package api

import "time"

// Defaults of a query.
const (
	DefaultLimit    = 20
	DefaultDeadline = 50 * time.Millisecond
)

// Limits of a request. A request beyond one is refused with status 400 or 413.
const (
	MaxBodyBytes    = 16 << 20
	MaxNestingDepth = 64 // Of the arrays and objects in a body.
	MaxIDBytes      = 256

	MaxBatchOps       = 10_000
	MaxKeywordBytes   = 1024    // One keyword or set element.
	MaxKeywords       = 1000    // Elements of one keywords value.
	MaxTextBytes      = 1 << 20 // One text value.
	MaxJSONBytes      = 1 << 20 // One json value.
	MaxSetElements    = 100_000 // Elements that one op adds to or removes from one set.
	MaxOpIDAhead      = 10 * time.Minute
	MaxTimeFieldAhead = 24 * time.Hour

	MaxEntityBytes    = 16 << 20 // The keyword, keywords, text and json values of one entity together.
	MaxEntitySetBytes = 64 << 20 // The sets and weights of one entity together, as they are stored.

	MaxLimit           = 1000
	MaxDeadline        = 60 * time.Second
	MaxListValues      = 50_000 // Values in all lists of one query together.
	MaxConditions      = 1000   // Sources, and also filters, of one query.
	MaxQueryTextBytes  = 4096
	MaxSourceTextBytes = 64 << 10 // The texts of all sources of one query together.
	MaxSourceNameBytes = 256
	MaxCursorHits      = 20_000   // A cursor that covers this many hits has no next page.
	MaxAnswerBytes     = 32 << 20 // Of the hits of one query.
	MaxDimensions      = 1024     // Of a vector.
	MaxBoost           = 1e15     // In magnitude.

	MaxRerankCandidates  = 2000
	MaxRerankParameters  = 100
	MaxExpressionBytes   = 4096
	MaxExpressionNodes   = 500 // Operators, functions and operands.
	MaxExpressionDepth   = 100 // A sum of n terms has the depth n.
	MaxDiversityRules    = 8
	MaxExploredPositions = 100
)
