# A cold open on crowded cores

**Problem.** A cold, uneven open keeps 22 cores of one machine busy beside the lab's. Its p99 was over 100 ms, and emitters moved with no fault.

## Emitters that moved before the open

Each run had 170 to 350 grants for "slower". A small cluster's events showed that each batch of new strategies was recalled just after its first grant.
A replica's first figure is the age of its deployment, and the judge had also counted the time for which only the twin was loaded.
Stalls of loading then counted as noise and as failed returns. So some emitters were still away when the lab gave up waiting, and went home in the peak.

Now a judge starts at the first grant, which waits for home to have caught up. For 30 s after a deployment in a closed market, only a worker that is down or silent loses a right, and that is not held against it.

## Collections

A worker's nursery is now up to 256 MB, not 16. [Larger ones had failed](choosing-the-collector.md) because one collection then copied all that a deployment had loaded.
So the loader's thread causes a young collection whenever it finds over 12 MB in use. Java has no call for that, so it fills the nursery.
