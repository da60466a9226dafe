# A set of 96 MiB refuses removes

## Found by

The developers, who documented it as a limit.

## Symptom

The set cannot be shrunk by removing elements.

## Cause

A remove is stored until it is reclaimed, so `assessOp` limits removes too. It does not read whether the element is present.

## Fix

Open. The remove of a present element could be admitted, at the cost of a read.

## Cost

None so far.

## Test

`TestKnownIssueSetOf96MiBRefusesRemoves` sets the measured size instead of writing that much.
