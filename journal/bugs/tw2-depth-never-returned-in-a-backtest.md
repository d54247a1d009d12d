# TW2: depth never returned after a backtest lost its feed

**Found by** a model testing the clients and connectors.

**Seen.** After `--lose-feed` on an ITCH file, depth and status stayed unknown to the end of the day.

**Cause.** A live feed repeats them every 2 s, and a file's recording does not.

**Fix.** The outage keeps what stands, and repeats it after its gap. Repeats in the recording itself would cost memory in every backtest.

**Test.** `ItchDepthTest.depthAndStatusReturnAfterALostFeed`.

**Cost.** Depth returns at once, where a cluster may take 2 s.
