# A restarted read keeps the lists of the viewer copy

**Effect.** An answer with `viewer_missing` left out the viewer's hidden items and had the boosts of its follows.

**Found by** `feeddb bench` in an overload. With 8 nodes a region on 5 cores, a run had 10 such answers, and none with the fix.

**Cause.** A router that resumes after a read's deadline starts it again if nothing is merged. Until the viewer copy, a read with lists had always merged their shard.
The restart therefore did not clear the lists, and its fallback searched with them.

**Fix.** The restart discards them, and the top tier is searched as soon as they arrive. `TestRestartedReadForgetsCopiedLists` fails without it.
