# A rebuild's temporary memory grew with the cores

## Found by

Measuring the peak memory of a restart without saved indexes, which every upgrade causes.

## Symptom

A node with 1.3 million items, a limit of 600 MiB and `GOMAXPROCS=16` uses about 360 MiB. Its rebuild peaked at 500 MiB (median of three; worst 501), and that of 0.3.0 at 419 and 432.
At that ratio, a node that is 75% full exceeds its limit in every start.

## Cause

The memory limit bounds one segment, but an initial build indexes a segment on each processor. With many processors, that is the whole index at once.

## Fix

The parts in progress weigh at most as much as six of the largest segments. In three alternating runs the peak fell to 428 MiB (worst 440).

## Cost

A node with over five cores and more than one item for each 1.4 KB of its limit indexes on fewer cores. Those runs had five, and indexed in 0.88 s (worst 0.97) instead of 0.78 (0.97).
The cost on 16 real cores was not measured; that phase can take up to 2.8 times as long.

## What remains

The bound counts entities and not distinct words. With 20 unique words in each entity, a full node with a limit of 300 MiB peaked at 377 to 425 MiB on three cores, mapped files included, and at 315 to 320 in 0.3.0.

## Test

`TestBuildBoundsTheWeightOfConcurrentParts`.
