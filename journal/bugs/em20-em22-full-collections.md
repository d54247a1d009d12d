# EM20, EM22: full collections moved every emitter

Found in the records of the project's own runs. A healthy run of `open.toml` made 822 changes of emitter, where release 0.2.0 made none.

## EM20: log nodes

800 of those changes came within four seconds, in which each log node in turn was out of touch. That was 128 s after the nodes started, and an earlier run had the like at 129 s.

**Cause.** Arrays of 128 KB or more skipped the nursery, for the sake of the log's cache. So did short-lived ones: three copies of each summary, the buffer of each check of a trail file, and reads of the log from disk.
Only a full collection frees those. In a lighter copy of the scenario they took about 1 MB a second, and the collection came at 131 s and lasted 248 ms.
The threshold is as old as 0.2.0. The [mirror of the trail](st2-op4-trail-on-one-site.md) is new, and made about as much garbage as the summaries.

**Fix.** The cache takes its chunks from slabs of 4 MB, and only arrays that large skip the nursery.

**Test.** `NodeJvmTest.shortLivedBuffersCauseNoFullCollectionAtALogNode` runs a JVM with a log node's options, and fails with the old threshold. The simulator has no collector, so it cannot show this.

In one run of `open.toml` after the fix, no log node, worker or witness had a full collection. North's log node kept 161 MB after each young one from 83 s on, and those took 2 to 3 ms while the market was open. Nothing expired.

**That run still made 502 changes.** North's lane 0 was up to 80 ms late for about 0.2 s, which moved 200 emitters, and one worker's stall moved 51. All went home again. Neither was a collection, and their causes were not found.
The shaper's own spinning threads were up to 40 ms late in that run, so the host may have stalled.

## EM22: workers

In a run of `headroom.toml`, 2,001 of 2,516 changes came in the peak's first 7 s. In the same seconds each of the eight workers had one full collection, of 290 to 700 ms.

**Cause.** A worker began with 96 MB for old objects. 1,000 small strategies keep about 85 MB, and 115 MB when they are behind. Growing the heap takes a full collection.

**Fix.** A worker begins with 192 MB for them.

**Test.** `NodeJvmTest.thousandStrategiesCauseNoFullCollectionAtAWorker`, which fails without it.

**Cost.** A worker takes 96 MB more from its start. Its limit is the same.

**Left.** A worker whose strategies keep more still stops each time that its heap grows, and any node does once its old objects have piled up. Its twins take over meanwhile.
