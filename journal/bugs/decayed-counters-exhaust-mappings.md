# Many decayed counters crash storage nodes

## Found by

An independent tester (a model).

## Symptom

With about 32,500 decayed counters in all schemas, storage nodes crash, and can crash again at each start.

## Cause

Each such counter takes two memory mappings, even in an empty collection. Linux allows 65,530 by default, and no admission counts them.

## Fix

Open. Tables could be mapped on first use, and a schema's fixed cost checked before it is accepted.

## Cost

None so far.

## Test

`TestKnownIssueDecayedCountersExhaustMemoryMappings` counts the mappings of four collections.
