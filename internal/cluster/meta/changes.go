package meta

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/feeddb/feeddb/api"
)

// maxRecordedChanges bounds the size of the State. An id that precedes all recorded changes is refused.
const maxRecordedChanges = 128

const changeIDFormat = "%d-%d-%x"

// ChangeID is the value of api.HeaderChangeID. The zero value stands for a request without that header.
type ChangeID struct {
	StateVersion uint64 `json:"state_version"` // That of the issuing router.
	UnixMillis   int64  `json:"unix_ms"`
	Nonce        uint64 `json:"nonce"`
}

// NewChangeID returns the zero value while the leader may record no ids, as one of 0.3.0 does not below op format 3. state may be nil.
func NewChangeID(state *State, now time.Time) ChangeID {
	if state != nil && !state.Catalog.HasOpFormat3() {
		return ChangeID{}
	}
	return ChangeID{state.getVersion(), now.UnixMilli(), rand.Uint64() | 1}
}

// ParseChangeID decodes the result of String.
func ParseChangeID(text string) (id ChangeID, invalid *api.Error) {
	if _, err := fmt.Sscanf(text, changeIDFormat, &id.StateVersion, &id.UnixMillis, &id.Nonce); err != nil || id.IsZero() || id.String() != text {
		return ChangeID{}, api.Errorf(api.CodeInvalidValue, "the %s header is %.80q; expected that of a response to /readyz", api.HeaderChangeID, text)
	}
	return id, nil
}

// IsZero reports whether the request had no id.
func (id ChangeID) IsZero() bool { return id == ChangeID{} }

func (id ChangeID) String() string {
	return fmt.Sprintf(changeIDFormat, id.StateVersion, id.UnixMillis, id.Nonce)
}

// Change describes a request that modifies the State. The zero value is a change that the leader makes by itself.
type Change struct {
	ID          ChangeID `json:"id,omitzero"`
	Targets     []string `json:"targets"`      // Such as "collection videos" or "node a-1".
	RequestHash uint64   `json:"request_hash"` // Tells a resend from another request with the same ID.
}

// NewChange describes a request whose parameters, which marshal to JSON, are equal in every resend.
func NewChange(id ChangeID, parameters any, targets ...string) Change {
	encoded, _ := json.Marshal(parameters) // They were decoded from JSON.
	return Change{id, targets, xxhash.Sum64(encoded)}
}

// changeRecord is a Change that has succeeded, even if it found nothing to modify.
type changeRecord struct {
	Change
	StateVersion uint64 `json:"state_version"` // Of the first State that has it.
	Result       uint64 `json:"result,omitempty"`
}

// changeHistory holds the latest changes, oldest first. It is immutable.
type changeHistory []changeRecord

func (h changeHistory) addRecord(record changeRecord) *changeHistory {
	kept := h[max(0, len(h)+1-maxRecordedChanges):]
	return new(append(slices.Clip(kept), record))
}

// isSuperseded reports whether a target of change may have been changed after its id was issued.
func (h changeHistory) isSuperseded(change Change) bool {
	if len(h) == maxRecordedChanges && h[0].StateVersion > change.ID.StateVersion {
		return true
	}
	isTarget := func(target string) bool { return slices.Contains(change.Targets, target) }
	return slices.ContainsFunc(h, func(record changeRecord) bool {
		return record.StateVersion > change.ID.StateVersion && slices.ContainsFunc(record.Targets, isTarget)
	})
}

// applyOnce runs modify on s, which is the leader's draft of the next version, and records its result.
// For a change that has already succeeded, it returns the recorded result instead.
func (s *State) applyOnce(change Change, modify func(*State) (result uint64, err error)) (result uint64, err error) {
	var history changeHistory
	if s.Changes != nil {
		history = *s.Changes
	}
	hasID := !change.ID.IsZero()
	if index := slices.IndexFunc(history, func(record changeRecord) bool { return record.ID == change.ID }); hasID && index >= 0 {
		if history[index].RequestHash != change.RequestHash {
			return 0, api.Errorf(api.CodeInvalidValue, "the %s %s belongs to another change of %q; each change needs its own", api.HeaderChangeID, change.ID, history[index].Targets)
		}
		return history[index].Result, nil
	}
	next := *s
	result, err = modify(&next)
	if err != nil {
		if hasID && ToAPIError(err).Code == api.CodeCollectionNotFound { // Its sender now expects the collection to stay absent.
			s.Changes = history.addRecord(changeRecord{Change{Targets: change.Targets}, s.Version + 1, 0})
		}
		return 0, err
	}
	isModified := next != *s
	isRecordedChange := isModified && hasID
	if isRecordedChange && (change.ID.StateVersion > s.Version || history.isSuperseded(change)) {
		return 0, api.Errorf(api.CodeTimeout, "the request was not applied, because %q may have changed since its %s was issued", change.Targets, api.HeaderChangeID)
	}
	if len(change.Targets) > 0 && (isModified || hasID) {
		next.Changes = history.addRecord(changeRecord{change, s.Version + 1, result})
	}
	*s = next
	return result, nil
}
