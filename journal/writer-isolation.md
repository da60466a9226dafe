# A writer that does not stop for one shard

**Problem.** A writer resent a request until each op had a result, and sent nothing else of that partition meanwhile. A request of 1,000 ops touches nearly every shard,
so one shard without a writable replica cut a writer to one request for each partition and retry timeout.

| Option | Verdict |
|---|---|
| Partition by shard | Not built. The client would need the shard count and the hash, and 256 partitions make requests small |
| Put failed ops into the next request | Not built. Each op then needs its own backoff and timeout, and every request waits for the router to give up on that shard |
| A second queue for each partition | Chosen. It is the existing queue again, plus the set of entities that have a deferred op |

An op is deferred after the first response that a client would also take to another region. Overload defers nothing, because then the writer should slow down.
A deferred op gets a whole retry timeout, so it can fail one attempt later than before.

The conformance case `writer_with_an_unavailable_shard` refuses one entity until 12,000 other ops are acknowledged, in all three clients.

**What is left.** The second queue holds one request of 5,000 ops beside the one in flight. An outage that outlasts those blocks the partition again, by design: memory is bounded.
An op that was deferred for a brief failure can wait behind those of a shard that stays away. The effect on throughput in a real outage was not measured.
