# A viewer copy built search indexes

## Found by

Comparing a node's memory with the manual, which says that the copy takes the viewers' registers.

## Symptom

With 20 distinct words for each viewer, a store's search index is nearly twice the size of its values. The copy built one too, although it only reads viewers by id.
Nodes with 300 MiB first refused data at 199,000 viewers, and then deleted their copies.

## Cause

A partial store created its indexes like any other.

## Fix

Its indexes have no rankings. The first refusal of the same import came at 270,000 viewers, in one run each.

## Test

`TestPartialStoreIndexesNothingForSearches`.
