# A handover early in a silence started its count again

A new leader took over the time for which the feed had stood only if the feed was too silent for it to subscribe, which takes 500 ms. But a lane often moves sooner, because its leader's input is late.
The count then began again, and gaps of up to 900 ms were never logged as a silence.

`LateFeedTest` showed it when another change shifted its seed. Without that change, gaps of 400 and 600 ms in turn went unlogged on three seeds of eight, and gaps of 500 and 900 ms on one.

A leader now takes the time over until it has itself heard the feed. `SequencerTest` guards that. Of the same 16 runs, four still change their answer after the fourth gap or settle late, and one of those misses two gaps of 900 ms.
I did not find out why. The lane changes leaders about twice in each gap.
