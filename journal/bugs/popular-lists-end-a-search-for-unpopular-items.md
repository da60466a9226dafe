# A similarity among items with few views lost half of its hits

## Found by

An independent tester (a model), by comparing pages with brute force under writes that favour popular items. No release had this bug.

## Symptom

With a filter such as `views` below 87 and a `weight` of 1 or 2, the mean recall was 0.59 on one node, and 1.00 on a replica with other segments. The promise is 0.95.

## Cause

A list of an inverted file is ranked by the base score of its middle entry plus its weighted cosine. Recent writes had left small segments of popular items, whose lists therefore all came first.
The filter rejected their entries. After 8,192 entries without a new hit the search ended, and had read one or two of a large segment's 632 lists.

## Fix

Under a filter that rejects the first ranks, no list counts with a higher base score than the middle of the largest segment. Other searches are unchanged.

## Test

`TestRecallOfUnpopularItemsBesideSegmentsOfPopularOnes` had recalls of 0.54 and 0.73 without the fix.
