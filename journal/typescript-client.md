# The TypeScript client

**64-bit integers.** `JSON.parse` rounds them, and Node.js 20 does not show a number's text to a reviver.

| Option | Result |
|---|---|
| A `bigint` for every counter | The client does not know the schema, so it cannot tell a counter from a number. Not built |
| A JSON library in JavaScript | The only dependency, and every answer would leave the native parser. Not built |
| The native parser, and a second pass only if the text has 16 digits after a separator | Chosen. A query of 500 hits takes 2.2 to 2.4 ms of CPU, against 3.1 to 3.4 ms in Go |

`JSON.stringify` writes `NaN` and an invalid `Date` as `null`, which clears a register, and a `Set` as `{}`. The client refuses them.

**`node:http` instead of `fetch`.** The outcome `refused` needs to know that no connection was made, and a cluster's own authority needs an option for each client. `fetch` gives neither without a dependency.

**No handle on a failed `write`.** A `WriteError.batch` was considered. With it and with the repetition of whole calls, a shared op object could be resent by one caller and taken for a repetition by another, and an event would be lost.

**Conformance.** `clients/conformance` has each case once, in Go. A small driver for each language makes the calls. Its proxy loses responses and delays requests, and the cluster has splits,
and paused and killed routers. Three planted bugs each failed cases: no `after` in TypeScript, a new id for each attempt in Python, and no region failover of reads in Go.
Only the case of an abandoned write depends on `after`. The case of a split does not, with slow wall clocks, which the cluster's time does not follow in a split,
or with a token that is 700 ms ahead, which the acknowledgement waits for. Both were tried and removed.

**Speed.** CPU time grows linearly from 1,000 to 100,000 ops, at 6 to 11 µs an op. The writer needs 11 to 14 µs, with a promise for each op.
