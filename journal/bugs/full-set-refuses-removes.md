# A set of 96 MiB refuses removes

## Found by

The developers, who documented it as a limit.

## Symptom

The set cannot be shrunk by removing elements.

## Cause

A remove is stored until it is reclaimed, so `assessOp` limited removes too. It did not know whether the element was present.

## Fix

The background measurement of sets from 64 MiB also builds a Bloom filter of their elements. An op without adds is admitted at any size if half of its elements are in the filter.

## Cost

Such an entity is read twice for a measurement, and takes one bit of memory for each byte of its sets. Until it is measured, its removes from 96 MiB get `overloaded`.

## Test

`TestSetOf96MiBAdmitsRemovesOfItsElements`.
