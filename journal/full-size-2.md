# The main job at full size on 0.4.0

**Question.** On one machine, storage nodes share cores and have a two-hundredth of their data. With 2 billion items on 204 separate machines,
what share of the peak's answers is good now, how many cores does it take, and where do the late answers of [the first run](full-size.md) lose their time?
Only that size shows the cost of a search on a full node together with the tail of 64 machines. A cluster of 11 machines first checks the scripts.
