# Z16: a thin link that allows bursts passes for a wide one (open)

**Found by** the author of [the forecast](../forecasting-the-witness-link.md), by reading.

**Seen.** In the simulator, a link of 10 Mbit/s raises `SiteCannotBeLost`. If it may save up its rate for a second, it raises nothing.

**Cause.** A probe holds 10 ms of the log, which such a link passes at once.

**Fix.** None was tried. Only a probe that outlasts the link's allowance can tell, and no node knows that allowance.

**Test.** `ThinWitnessLinkTest.statusForeseesItThoughTheLinkAllowsBursts`, which is marked.
