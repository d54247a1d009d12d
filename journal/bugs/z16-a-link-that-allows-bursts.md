# Z16: a thin link that allows bursts passes for a wide one (open)

**Found by** the author of [the forecast](../forecasting-the-witness-link.md), by reading.

**Seen.** In the simulator, a link of 10 Mbit/s raises `SiteCannotBeLost`. If it may save up its rate for a minute, it raises nothing.

**Cause.** A probe holds 10 ms of the log, which such a link passes at once.

**Why no probe can fix it.** Until its allowance is spent, such a link behaves exactly as a wide one does. For any probe that sends less than the log's pace on average, there is a link that
sustains the probe and not the log. So only sending the whole log's pace for good can tell. That spends the very allowance which would carry the first minutes after a site's loss, and queues heartbeats
behind filler while both sites are sound. The lasting rate has to come from the link's provider.

**Test.** `ThinWitnessLinkTest.statusForeseesItThoughTheLinkAllowsBursts`, which is marked.
