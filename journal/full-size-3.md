# The main job at full size, on the final design of 0.4.0

**Questions for 222 machines with a twentieth of the data.** At the peak, what do clients see when a storage machine and a router lose power, and when a machine is destroyed and rebuilt?
After a region is cut off for ten minutes with 500 ms of skew, how long do 64 nodes a region take to agree, against the promised 30 s? Do six routers a region serve the peak better than four?
Only separate machines lose unsynced writes and have their own clocks and networks, and the merge's tail depends on the width.

**Questions at full size.** With 2 billion items, what share of five minutes at the peak is good, and what gives way at higher rates? What do autocomplete and personalised pages cost at that width?
Does the slow node of [the previous run](full-size-2.md) now catch up?
