# A row that import counted as refused was written

## Found by

An independent tester (a model).

## Symptom

A row with 100,500 valid elements and an invalid one was refused, yet 100,000 were stored. An op that was refused after an attempt with the outcome `unknown` also counted as refused.

## Cause

The parts of a large row failed separately, and the importer ignored `OpError.Outcome`.

## Fix

The importer checks a large row against the limits first, and sends each part after the previous one's acknowledgement. If a row may be written in part, the import stops and says so.

## Cost

One round trip for each part of a large row.

## Test

`TestNothingOfARefusedRowIsWritten`.
Open: `TestKnownIssueLargeRowIsPartlyWrittenAtTheEntityLimit`. The entity's size is known only to its replicas.
