# A strategy missed ticks, and heard of no gap (TR1, TR2)

**Found by** a model testing the core.

**Seen.** The market opened while a strategy changed lanes, and it missed 6,997 ticks. Another missed 3,340 while it was faulted. Neither heard `onFeedGap`.

**Cause.** Dropped ticks were counted only while missed reports waited.

**Fix.** From cluster version 4 they are counted whenever a strategy that has run cannot hear them, and so are the feed's own gaps. It is told when it goes on.
One that starts from saved state in an open market is always told, since its new lane cannot count what came before. So is one whose luggage shows that a day opened while it was frozen.

**Test.** `UnheardTicksTest`.

**Cost.** A write for each tick of a faulted strategy. After a change of lanes the count is too low.
