# A restarted read keeps the lists of the viewer copy

**Effect.** An answer with `viewer_missing` left out the viewer's hidden items and had the boosts of its follows.

**Found by** reading the code after `feeddb bench` had one wrong answer in an overloaded warm-up with 32 nodes a region. That run did not keep the answer, so it is likely but not shown that this was its cause.

**Cause.** A router that resumes after a read's deadline starts it again if nothing is merged. Until the viewer copy, a read with lists had always merged their shard.
The restart therefore did not clear the lists, and its fallback searched with them.

**Fix.** The restart discards them, and the top tier is searched as soon as they arrive. `TestRestartedReadForgetsCopiedLists` fails without it.
