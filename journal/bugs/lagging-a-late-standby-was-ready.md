# A standby behind a slow link was called ready

**Found by** the drill `links`, which waited in vain for `StandbyLagging`.

**Seen.** A standby whose link to its log node was 1.5 s slow showed as ready, though each order of its would have expired. `maintenance begin` trusts that figure.

**Cause.** A worker's lag leaves out its wait for a renewal, so that a slow log is not blamed on the workers. That also excused a slow link which only the standby had, up to ten ready lags.

**Fix.** A standby is not ready if its last two renewals say that its orders would expire, its emitter's say that they would not, and it is over 100 ms behind that. The status gives that distance as its lag. The choice of emitters already went by the whole delay.

A first simulated test passed without the fix. Its small window kept the slow link from carrying the log at all, so the standby fell behind by any measure.

**Test.** `OverloadScriptsTest.standbyThatIsTooLateByItsOwnLinkIsNotCalledReady`, and the drill.

**Cost.** With a long failure timeout, such a standby now holds up the other site's maintenance.
