# SE7: a witness that started on a disk of no size stopped

Found by the simulator's seed 224325, which restarted a wiped witness while its disk could hold a few bytes. It sized its segments to 0 bytes, and divided by that at the next batch.
The division came with `7d34ebfc`, and was in no release.

**Fix.** A segment's size is at least a byte, so it holds one batch.

**Test.** `TinyWitnessTest`. Simulated only: no real file system is so small.
