# An absent vector was read from the next field

**Found by.** A `to_viewer` query for a viewer that had a text but no vector.

**Symptom.** The answer had `"similarity_used": true` and arbitrary cosines. With two vector fields, a viewer that lacked the first was compared by the second.
An explored item without a vector got a cosine too, if its next value had the size of one.

**Cause.** For an absent field, `Record.Body` returned the bytes of the next present one, with `present` false. Two new callers tested only the length.
The viewers of all tests had nothing but sets beside their vectors.

**Fix.** `Record.Body` returns nil for an absent field.

**Test.** `TestConformance/similarity`, whose entities without a vector now have a text of a vector's size.
