# An approximate search missed new vectors in small segments

**Symptom.** Recall fell from 0.961 to 0.942 once 2% of a million vectors had been replaced. In a test, 13 of 30 pages lacked a recently written item that had the target's own vector.

**Cause.** A search ordered the lists of all inverted files by one priority. A segment of a few thousand entries has a few centroids, each far from its vectors, so its lists came after those of the large segment, and the search ended before them.
A new vector was found while it was in a memtable, and again once its segment had been merged.

**Fix.** A search finally reads the best lists of each smaller segment, in proportion to the square root of its size. Recall is 0.960 in the same run.

**Test.** `TestNewVectorIsFoundInASmallSegment`. The earlier test of a changed vector never flushed it.
