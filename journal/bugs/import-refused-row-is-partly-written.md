# A row that import counted as refused was written

## Found by

An independent tester (a model).

## Symptom

A row with 100,500 valid elements and an invalid one was refused, yet 100,000 were stored. An op that was refused after an attempt with the outcome `unknown` also counted as refused.

## Cause

The parts of a large row failed separately, and the importer ignored `OpError.Outcome`.

## Fix

The importer checks a large row against the limits first, and sends each part after the previous one's acknowledgement. If a row may be written in part, the import stops and says so.
The check includes the entity's stored values and the size of the row's sets. Parts that shorten a value go first, and the main part adds one element to each set, so that full sets refuse it.

## Cost

One round trip for each part of a large row, and one read of its entity.

## Test

`TestNothingOfARefusedRowIsWritten`, `TestRowWhoseSetsExceedTheLimitIsRefused`, `TestImportConsidersTheStoredState` and `TestFirstPartOfALargeRowMeetsTheLimitOfSets`.
Open: `TestKnownIssueLargeRowIsPartlyWrittenAtTheEntityLimit`. Sets can fill between two parts, and their size includes removed elements, which no read shows.
Undoing the earlier parts would remove elements that other writers have added too.

Reading the entity's sets first, and refusing a row whose union with them exceeds the limit, was tried and undone. It passed against a mock router.
On a busy local cluster it did not refuse 50 MB of elements for an entity with 45 MB, possibly because the read timed out. Without the check, that row is stored whole,
because the limit applies only after a background measurement, so the check would also refuse rows that succeed.
A row can exceed a request's 16 MiB, and the cluster admits each op separately, so a complete fix needs a transaction or a reservation in the storage nodes.

## Second attempt: one request

A node admits the ops of a batch before it applies them, and measures the sets afterwards. So a row whose parts fit in 8 MiB, such as 300,000 ids, is now one request,
and cannot itself bring the entity to the limit. On a local cluster, with an entity 1 MB below the limit:

| Row | Parts | Partly written |
|---|---|---|
| 330,000 elements, 7 MB | One request each | 1 of 6 |
| The same | One request for all | 0 of 6 |
| 1,500,000 elements, 33 MB | One request each | 1 of 3 |

Six trials prove little; the argument is the order of admission and measurement. `TestPartsOfARowShareARequestIfTheyFit` checks the requests.
Admission read the size for each op, so the measurement that another writer had started could still end inside that request. Consecutive ops of an entity now share one reading
(`TestMeasurementDuringAWriteAffectsOnlyTheNextWrite`), so the limit refuses such a row whole or not at all.

A larger row still needs several requests. Sending a large row's requests together would only shorten the race, and would give up the clean refusal by its first part.
What is left needs the reservation above, which is a change of the write protocol.

A reservation without a new message was considered, and not built: admit adds whose `op_id` precedes the measurement that found the sets full, and let the import draw all ids of a row first.
Every lagging consumer would then pass the limit too, so a second limit would be needed, and a row can meet that one in the same way.
