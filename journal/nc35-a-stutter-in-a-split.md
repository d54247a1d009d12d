# NC35: intents expire when a split's chosen site stutters

Open. Found by the promise check, on real processes. North's log node paused for 250 ms about every 1.4 s, and North led every lane when the sites were cut apart, so the witness chose it.
At a later pause the choice passed to South, which was sound. 191 intents expired, which breaks P9. The order of events fits the cause below, but that run's lease was not read from its log.

**Cause.** Two waits add up. The witness ends a choice only after about 215 ms, so that one lost packet does not move the trading. South must then wait out North's leases, which an earlier
pause has lengthened to as much as 0.5 s. In the real run South led 0.52 s before it could grant. Together that is more than an age limit of 500 ms.

**Test.** `StutterInASplitTest`, marked. 52 intents expire in it, with [SE6's fix](se6-a-chosen-site-that-keeps-lapsing.md) and without. None does if the lease has had 0.3 s more to shrink.

**Not tried.** The witness could rank a site that has lately stalled below its rival when it chooses, or leases could be kept shorter while a choice stands.
