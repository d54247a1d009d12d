# A mended strategy lost ticks with no word

**Found by** a model testing the core.

**How it showed.** While it was halted, or had a low order rate, it heard no ticks and no gap, and the status said `trading`.

**Cause.** Missed reports wait until their hedges can be sent, and no tick may overtake them.

**Fix.** The first dropped tick is told at once by `onFeedGap`, and the others at the end. The status says that it waits. Letting ticks pass was the other option, but their orders could use up the rate that the hedges wait for.

**Test.** `FaultTest`.

**Cost.** A field in a replica's status, from cluster version 4.
