package query

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Caps limits the hits of a page by their source and by the value of a field. The zero value has no caps.
//
// Whether a hit is in the page depends on the hits of other nodes. A search therefore returns candidates, each with a HitTag,
// and the router builds the page.
type Caps struct {
	// GroupHits holds the cap of each Source.Group. That of group 0 is the limit of the page.
	GroupHits []int
	// At most ValueHits hits share a value of the keyword field ValueField, unless ValueHits is 0.
	ValueField schema.FieldID
	ValueHits  int
}

// IsSet reports whether there is any cap.
func (c *Caps) IsSet() bool { return len(c.GroupHits) > 0 }

// CountGroups returns the number of groups, which is 1 without caps.
func (c *Caps) CountGroups() int { return max(len(c.GroupHits), 1) }

// PageLimit returns the number of hits of a full page.
func (c *Caps) PageLimit() int { return c.GroupHits[0] }

// SumGroupHits returns the sum of the caps of groups.
func (c *Caps) SumGroupHits(groups []int) (hitCount int) {
	for _, group := range groups {
		hitCount += c.GroupHits[group]
	}
	return hitCount
}

// GetSufficientLimit returns a Scope.Limit at which a search returns every hit that can be in the page, whatever other shards hold.
func (c *Caps) GetSufficientLimit() int {
	if c.ValueHits == 0 || len(c.GroupHits) == 1 {
		return c.PageLimit()
	}
	// A hit of the page can displace two candidates: one by its group, and one by its value.
	return 2 * c.PageLimit()
}

// MaxSpareCandidates bounds the candidates beyond the caps that a call asks for, until a reply shows that they are too few.
const MaxSpareCandidates = 4096

// ProvesOwnPage reports whether a search with scopeLimit and no minimum scores raises that limit
// until its candidates hold the page of its own shards. Otherwise the limit alone decides whether they do.
func (c *Caps) ProvesOwnPage(scopeLimit int) bool {
	if c.ValueHits == 0 || c.CountGroups()*c.PageLimit() > MaxSpareCandidates {
		return false
	}
	return c.PageLimit() <= scopeLimit && scopeLimit < c.GetSufficientLimit()
}

// GetGroupLimit returns the number of candidates of group that a search with scopeLimit returns at most.
func (c *Caps) GetGroupLimit(group, scopeLimit int) int {
	if !c.IsSet() {
		return scopeLimit
	}
	maxHits, pageLimit := c.GroupHits[group], c.PageLimit()
	limit := maxHits
	if c.ValueHits > 0 && maxHits > 0 { // Hits of other groups may use up the values of some candidates.
		limit = min(maxHits+maxHits/8+3+max(scopeLimit-pageLimit, 0), pageLimit)
	}
	if scopeLimit >= pageLimit {
		return limit
	}
	// The standard deviation of a node's part of the hits grows with their square root.
	return min(limit, scopeLimit, 2+int(float64(scopeLimit)*math.Sqrt(float64(maxHits)/float64(pageLimit))))
}

// Omissions says which of the matches that follow a candidate its reply may lack.
type Omissions uint8

// The elements of Omissions.
const (
	OmitsGroup        Omissions = 1 << iota // Those of the candidate's group.
	OmitsValue                              // Those with its value.
	OmitsValueInGroup                       // Those with both.
	OmitsAll
)

// MayAffectPage reports whether an omitted match could enter a page in which, at the candidate, its group and value are as given.
func (o Omissions) MayAffectPage(isGroupFull, isValueFull bool) bool {
	if isGroupFull {
		o &^= OmitsGroup | OmitsValueInGroup
	}
	if isValueFull {
		o &^= OmitsValue | OmitsValueInGroup
	}
	return o != 0
}

// HitTag is what the caps need to know about a candidate. In Hits, it is encoded at the start of Hit.JSON.
type HitTag struct {
	ValueKey  uint64 // 0 if the value is absent or has no cap.
	Group     uint16
	Omissions Omissions
}

const hitTagBytes = 8 + 2 + 1

// AppendTo encodes the tag.
func (t HitTag) AppendTo(buffer []byte) []byte {
	return append(binary.LittleEndian.AppendUint16(codec.AppendUint64(buffer, t.ValueKey), t.Group), byte(t.Omissions))
}

// CutTag splits the JSON of a candidate into its tag and the hit's own JSON. ok is false if it has no valid tag.
func (c *Caps) CutTag(tagged []byte) (tag HitTag, hitJSON []byte, ok bool) {
	if len(tagged) < hitTagBytes {
		return HitTag{}, nil, false
	}
	tag = HitTag{binary.LittleEndian.Uint64(tagged), binary.LittleEndian.Uint16(tagged[8:]), Omissions(tagged[10])}
	return tag, tagged[hitTagBytes:], int(tag.Group) < len(c.GroupHits)
}

// PageCounter applies caps to candidates that arrive in order. It reuses its memory.
type PageCounter struct {
	limit, valueHits, hitCount int
	groups                     []capacity
	values                     []valueCapacity // A linear-probing hash table.
	shift                      uint
}

// capacity is the state of one cap. Once remaining is 0, fullAt is the length that the page had then.
type capacity struct{ remaining, fullAt int32 }

type valueCapacity struct {
	key uint64
	capacity
}

// Reset starts a page of limit hits. A limit below that of caps lowers the caps of the groups in proportion.
func (p *PageCounter) Reset(caps *Caps, limit int) {
	p.limit, p.valueHits, p.hitCount, p.groups = limit, caps.ValueHits, 0, p.groups[:0]
	for _, maxHits := range caps.GroupHits {
		p.groups = append(p.groups, capacity{remaining: int32(maxHits * min(limit, caps.PageLimit()) / caps.PageLimit())})
	}
	sizeBits := bits.Len(uint(2 * limit))
	p.values, p.shift = slices.Grow(p.values[:0], 1<<sizeBits)[:1<<sizeBits], uint(64-sizeBits)
	clear(p.values)
}

// findValue returns the entry of key, or the free one that it would take.
func (p *PageCounter) findValue(key uint64) *valueCapacity {
	for position := key >> p.shift; ; position++ {
		if entry := &p.values[position&uint64(len(p.values)-1)]; entry.key == key || entry.key == 0 {
			return entry
		}
	}
}

// IsFull reports whether the page has reached its limit.
func (p *PageCounter) IsFull() bool { return p.hitCount == p.limit }

// AddHit adds the next candidate to a page that is not full, unless it would exceed a cap. It reports whether it did.
func (p *PageCounter) AddHit(tag HitTag) bool {
	group := &p.groups[tag.Group]
	if group.remaining == 0 {
		return false
	}
	if tag.ValueKey != 0 {
		value := p.findValue(tag.ValueKey)
		if value.key == 0 {
			value.key, value.remaining = tag.ValueKey, int32(p.valueHits)
		}
		if value.remaining == 0 {
			return false
		}
		value.capacity = capacity{value.remaining - 1, int32(p.hitCount + 1)}
	}
	p.hitCount++
	*group = capacity{group.remaining - 1, int32(p.hitCount)}
	return true
}

// FindGroupEnd returns the length that the page had when group reached its cap, and whether it has.
func (p *PageCounter) FindGroupEnd(group int) (length int, isFull bool) {
	return int(p.groups[group].fullAt), p.groups[group].remaining == 0
}

// FindValueEnd is FindGroupEnd for a value.
func (p *PageCounter) FindValueEnd(key uint64) (length int, isFull bool) {
	value := p.findValue(key)
	return int(value.fullAt), value.key != 0 && value.remaining == 0
}
