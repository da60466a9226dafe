# An expression compared comparisons in another order than C

**Effect.** `likes > 0 == views > 0` meant `((likes > 0) == views) > 0`, so a formula copied from C, Java or JavaScript gave another page without an error.
`a>1?.5:1` and integers from 2⁶³ on were refused, although every value is a float64.

**Cause.** The parser of expr-lang/expr gives `==` the precedence of `<`, has the operator `?.`, and reads a number without a point as an int64.

**Fix.** [Another library](../reranking.md#the-expression) parses, with the precedence of C. `TestExpressionsHaveTheirDocumentedValues` has the three forms.
