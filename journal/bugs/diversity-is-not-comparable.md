# `api.Diversity` could no longer be compared

**Effect.** A Go program for 0.3.0 that compares two rules with `==`, or uses one as the key of a map, did not compile. `apidiff` reported it, and no other change of `api` or `client`.

**Cause.** The further rules of a rerank were a slice in the struct.

**Fix.** `And` points to the next rule, and `JoinRules` builds the list. `TestRulesSurviveJSON` compares rules.
