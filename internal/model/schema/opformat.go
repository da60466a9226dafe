package schema

// docs/formats/operation.md describes the op formats.
const (
	// LatestOpFormat is the newest format of ops that this binary reads.
	LatestOpFormat = 4
	// MinOpFormat is the format that every peer reads, because the transport refuses versions before 0.3.0.
	// This binary writes it even under a catalog with a lower OpFormat, which its leader raises at once.
	MinOpFormat = 3
)

// HasProvisionalStamps reports whether the stores of all versions apply ops by the rules of format 2, which adds provisional stamps.
func (c *Catalog) HasProvisionalStamps() bool { return c.OpFormat >= 2 }

// HasOpFormat3 reports whether the stores of all versions, and the leader, follow the rules of format 3.
func (c *Catalog) HasOpFormat3() bool { return c.OpFormat >= 3 }

// HasOpFormat4 reports whether every member runs version 0.4.0 or later. It never becomes false again: from then on
// the transport refuses nodes of version 0.3.0. A message or op that such a node cannot decode may be sent only if it is true.
func (c *Catalog) HasOpFormat4() bool { return c.OpFormat >= 4 }
