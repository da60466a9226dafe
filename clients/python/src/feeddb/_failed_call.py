"""Whether a caller repeats all ops of a failed call, or only the unacknowledged ones.

If a part of that repetition fails, the caller has the same choice again.
"""

from collections import Counter
from dataclasses import dataclass


@dataclass(frozen=True, eq=False)
class CallResult:
    """The result of one op in a failed call."""

    call: "FailedCall"
    parent: "CallResult | None"  # The op's result in the failed call of which call repeated a part.
    is_acknowledged: bool
    # The op is unacknowledged, and follows an acknowledged one or is the last unacknowledged one.
    # A caller that repeats any other first may be repeating all ops, in several calls.
    implies_resend_only: bool
    follows_listed_prefix: bool  # It is the first acknowledged op, and all unacknowledged ones precede it.

    def record_success(self) -> None:
        """Mark the op as complete."""
        completed: list[CallResult | None] = [self]
        while completed:
            if (result := completed.pop()) is None:
                continue
            completed.append(result.parent)
            if result.implies_resend_only and not (result.call.is_repeated or result.call.is_resend_only):
                result.call.is_resend_only = True
                completed += [other.parent for other in result.call.results if other.is_acknowledged]

    def may_continue_repetition(self) -> bool:
        """Report whether a call that starts with the op can be a new event, or the next part of a repetition."""
        self.call.is_ambiguous |= self.call.is_resend_only and self.follows_listed_prefix
        return self.call.is_ambiguous and self.is_acknowledged


class FailedCall:
    """A failed call. For each op, earlier_results has its result in the failed call that it repeated, or None."""

    def __init__(self, acknowledgments: list[bool], earlier_results: list[CallResult | None]) -> None:
        self.is_repeated = False  # A later call has claimed an acknowledged event.
        # The caller is taken to repeat only the unacknowledged events, and to treat the others as complete.
        self.is_resend_only = False
        self.is_ambiguous = False
        self.results: list[CallResult] = []
        listed = [index for index, is_acknowledged in enumerate(acknowledgments) if not is_acknowledged]
        claimed_counts = Counter(earlier.call for earlier in earlier_results if earlier)
        follows_acknowledged = False
        for index, (is_acknowledged, earlier) in enumerate(zip(acknowledgments, earlier_results, strict=True)):
            ends_prefix = is_acknowledged and index == len(listed) and not follows_acknowledged
            follows_acknowledged |= is_acknowledged
            implies_resend_only = not is_acknowledged and (follows_acknowledged or index == listed[-1])
            parent = earlier
            if earlier and claimed_counts[earlier.call] == len(earlier.call.results):
                parent = earlier.parent  # A whole repetition replaces the call that it repeats.
            self.results.append(CallResult(self, parent, is_acknowledged, implies_resend_only, ends_prefix))
