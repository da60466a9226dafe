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

    def list_implied_calls(self) -> list["FailedCall"]:
        """Return the calls for which the op's completion implies that only their unacknowledged ops are repeated."""
        calls = []
        result: CallResult | None = self
        while result:
            if result.implies_resend_only:
                calls.append(result.call)
            result = result.parent
        return calls

    def record_success(self) -> None:
        """Mark the op as complete."""
        calls = self.list_implied_calls()
        while calls:
            call = calls.pop()
            if not (call.is_repeated or call.is_resend_only):
                call.is_resend_only = True
                calls += call.dependent_calls

    def may_continue_repetition(self) -> bool:
        """Report whether a call that starts with the op can be a new event, or the next part of a repetition."""
        self.call.is_ambiguous |= self.call.is_resend_only and self.follows_listed_prefix
        return self.call.is_ambiguous and self.is_acknowledged


class FailedCall:
    """A failed call. It does not refer to its ops, because a caller may pickle each of them separately."""

    def __init__(self) -> None:
        self.is_repeated = False  # A later call has claimed an acknowledged event.
        # The caller is taken to repeat only the unacknowledged events, and to treat the others as complete.
        self.is_resend_only = False
        self.is_ambiguous = False
        self.op_count = 0
        self.dependent_calls: set[FailedCall] = set()  # The implied calls of its acknowledged ops.

    def record_results(self, acknowledgments: list[bool], earlier_results: list[CallResult | None]) -> list[CallResult]:
        """Return each op's result. earlier_results has its result in the failed call that it repeated, or None."""
        self.op_count, results = len(acknowledgments), []
        listed = [index for index, is_acknowledged in enumerate(acknowledgments) if not is_acknowledged]
        claimed_counts = Counter(earlier.call for earlier in earlier_results if earlier)
        follows_acknowledged = False
        for index, (is_acknowledged, earlier) in enumerate(zip(acknowledgments, earlier_results, strict=True)):
            ends_prefix = is_acknowledged and index == len(listed) and not follows_acknowledged
            follows_acknowledged |= is_acknowledged
            implies_resend_only = not is_acknowledged and (follows_acknowledged or index == listed[-1])
            parent = earlier
            if earlier and claimed_counts[earlier.call] == earlier.call.op_count:
                parent = earlier.parent  # A whole repetition replaces the call that it repeats.
            results.append(CallResult(self, parent, is_acknowledged, implies_resend_only, ends_prefix))
            if is_acknowledged:
                self.dependent_calls.update(results[-1].list_implied_calls())
        return results
