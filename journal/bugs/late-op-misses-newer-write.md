# A late op overwrote a newer write without `resend_required`

## Found by
An independent tester (a model).

## Symptom
An abandoned attempt without `Feeddb-Expires` applied at its first delivery: a counter `set` over newer increments, any op over a
newer write with an older `op_id`, and an `add` over a newer `remove` after a restart with a slow clock.

## Cause
Increments have no stamp to compare. A stored write was dated by its `op_id` if that was late too, whoever had sent it.
The bound on the removes on disk came from the wall clock before the peers had corrected it.

## Fix
A late `set` of a counter that has any state is refused once. A stored write is always dated by its stamp.
The time of a load is kept on the monotonic clock, and converted with the corrected time at each use.

## Cost
A lagging consumer that sends neither `Feeddb-Expires` nor `after` now also conflicts with its own earlier writes, and sends those ops twice.

## Test
`TestLateOpIsRefusedOnceIfItWouldOverwriteANewerWrite`: "set after an increment", "lagging consumer" and "add after a restart".
