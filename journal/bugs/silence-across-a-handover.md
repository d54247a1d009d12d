# A handover early in a silence started its count again

A new leader took over the time for which the feed had stood only if the feed was too silent for it to subscribe, which takes 500 ms. But a lane often moves sooner, because its leader's input is late.
The count then began again, and gaps of up to 900 ms were never logged as a silence.

`LateFeedTest` showed it when another change shifted its seed. Without that change, gaps of 400 and 600 ms in turn went unlogged on three seeds of eight, and gaps of 500 and 900 ms on one.

A leader now takes the time over until it has itself heard the feed. `SequencerTest` guards that. Of the same 16 runs, four still change their answer after the fourth gap or settle late, and one of those misses two gaps of 900 ms.

## The count itself ran slow

I suspected the handovers again, but the gaps that were missed were those with none. A new leader takes over the exact time, and so hid the fault.

`FeedWatch` added up the lesser of two steps: the venue's clock and its own. The venue's time comes from several workers, each with another delay, so a long step of one clock meets a short step of the other.
A silence was then logged up to 0.2 s late, and a gap of 600 ms not at all. Each clock now has its own sum, and the lesser sum counts. `FeedWatchTest` guards that.

On seeds 1 to 8, with both patterns of gaps, two runs of 16 missed a gap of 600 ms before the change and four more logged one late. After it none missed one, and all 16 keep to one answer after the fourth gap.
