package audit

import (
	"slices"

	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// checkExpiry checks that the element which each applied op added to FieldRecent lasts for its ttl, and no longer.
func (a *auditor) checkExpiry(r *read, view readView, elements []string, applied []*op) {
	for _, writer := range applied {
		attempts := writer.listEffectiveAttempts(r.End)
		mayBePresent := slices.ContainsFunc(attempts, func(sent attempt) bool {
			return sent.outcome != outcomeAcknowledged || r.Start < sent.End+history.RecentTTL+clockDisagreement
		})
		hasExpired := func(sent attempt) bool {
			return view.reflects(sent) && r.Start >= sent.End+history.RecentTTL+clockDisagreement
		}
		mayBePresent = mayBePresent && !slices.ContainsFunc(attempts, hasExpired) // A resend does not start the ttl again.
		for _, element := range writer.Add[history.FieldRecent] {
			if isPresent := slices.Contains(elements, element); !mayBePresent {
				a.assert(Expiry, !isPresent, r.Event, "element %s is present after the ttl of %s of %s", element, history.RecentTTL, writer)
			} else if r.End < attempts[0].Start+history.RecentTTL-clockDisagreement {
				a.assert(Expiry, isPresent, r.Event, "element %s is absent within the ttl of %s of %s", element, history.RecentTTL, writer)
			}
		}
	}
}
