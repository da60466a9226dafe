# Explicit batches instead of guessed repetitions

**Problem.** A failed write stored its op ids in the caller's ops, and later calls guessed whether those ops were a repetition or new events.
Each fix added a case: see [the first](bugs/stored-op-id-loses-increments.md), [second](bugs/repeat-in-parts-counts-twice.md) and [third](bugs/repeat-in-chunks-counts-twice.md).
Four known issues remained, because two programs can make the same calls and need different counts. `write --file` guessed likewise,
and a `Writer` parsed goroutine ids to decide which `Flush` reports a failure.

The constraint: a program for 0.3.0 may begin to get errors, but must not begin to count twice or lose an event silently.

## The batch

| Option | Result |
|---|---|
| Ids at the first send | A batch that is saved before that, which is the main use, would have the local clock's time. Decayed increments decay from that time. Not built |
| Ids at creation, failing without a router | No batch could be saved during an outage. Not built |
| Ids at creation, from the cluster's clock if a router answers | Chosen |
| Remember which ops were acknowledged, and resend only the others | The batch becomes mutable, and a loaded copy behaves differently. Not built: every send has every op |

The saved form is the body of `POST /v1/write`. Loading keeps each op's text: in a json field, `1.50` and `1.5` are different ops to the cluster, and would both count.
So Python and TypeScript split the text instead of decoding and encoding it.

## Calls without a batch

Four rules replace the guesses (`client/failedcall.go`). Renewing expired assignments, discarding a failed call without increments, and accepting acknowledged ops in parts are deleted.
The code is longer than before. Two documented uses keep it alive: resending only the listed ops, and reusing the same objects afterwards. The TypeScript client has no such users,
accepts only the whole repetition, and needs under 100 lines.

Both versions of each client ran 60,000 random sequences of 2 to 5 calls on up to 3 increments, with random outcomes.

| | Same counts | Now refused | Other counts |
|---|---|---|---|
| Go | 54,067 | 5,921 | 12 |
| Python | 57,040 | 2,899 | 61 |

The first run also had other counts in calls of distinct ops, in two ways, and both are refused now: a resend that failed again completed the earlier call, and a part that
began with an op of the caller's id went unnoticed. All that remain have one op object twice in a call, and a resend that fails again. In Python's that I read, the two versions pick a different listed copy:
0.3.0 moved a copy that failed again behind the others, and now it stays first. In Go's, the model keeps the mark of only one copy.

### `Write(ctx, op)`

The call gets a copy, so a failure cannot mark the op. But the copy shares the op's map of increments, by which the client can recognize the second call.

| The second call is | Result |
|---|---|
| A new event, as in 0.3.0 | A retry loop counts twice |
| A repetition | Right for the loop. But a program that saves `WriteError.Ops` as JSON, and reuses a constant op meanwhile, would begin to lose an event silently |
| Refused | Chosen. Nothing is silent |

The cost: a program that shares one map among its events, and never resends a failed call, has that same call refused for 24 hours. An unbounded retry loop on such a call no longer ends.

## A Writer's failures

Without the caller's identity, "A adds, B flushes, B adds, B flushes, A flushes" equals one goroutine that recovers from a failure. So the failure must be permanent, or A misses it.
A permanent failure alone makes a program that adds its op again after each failed `Flush` count it without end. At first `Add` therefore refused once `Flush` had reported a failure,
which [stopped a service at its first bad op](bugs/one-failed-op-ends-the-go-writer.md). Now the later reports have an error of their own, and a resend ends them.
A `Producer` is the explicit identity that continues. 100,000 `Add` calls with their requests took 1.5 s of CPU before, and take 0.4 to 0.5 s.

TypeScript needs neither: each op has a promise, and an ignored rejection ends the process. Python's writer gives each op a future.
Python ignores a failed future silently, so `close` raises an error if one was never read. Its threads exist only while ops are queued, and are no daemons, so an exit without `close` still sends them.

## `write --file`

It resumes by itself only for the same path and number of ops, with each op that may have applied unchanged at its index. The comparisons of order, copy counts, working directories
and the counts of earlier discards are deleted. Each of those cases now asks for `--unfinished`. `--save-batch` is the explicit form.

## Cost

A Go `Write` copies its slice once. 10,000 increments took 30 ms of CPU in one run of 0.3.0, and 39 to 44 ms in two runs now, on a busy machine; a batch took 40 to 50 ms.
Python's `write` went from 112 ms to 125 to 127 ms. A failed call of 100,000 ops and its repetition take 1.8 s in Go (1.4 s before) and 5.8 s in Python (5.9 s).
