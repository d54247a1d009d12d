# TI1 and TI4: a mass cancel was dated too late

**Found by** a model testing the core. A site was cut off through `halt --cancel-orders` and `lift`, and its worker cancelled later hedges when it returned (TI1). A standby whose link to the exchange was steadily 3 s slow did the same (TI4).

**Cause.** A worker that owed a cancel dated it when it reached the venue, however much later that was. Every date was also the expected arrival, which includes the link's delay, so a slow request always looked prompt.

**Fix.** Without the log, the date is a second after the worker got the halt. Any other date, also that of a suspension or of pulled quotes, is a time that the venue's clock is known to have reached (`VenueClock.reachedNs`).

**Cost.** On a slow link, the request that takes the newest orders waits for one more round trip. If a halt reaches only a worker that is cut off from everything, the orders from later than a second after it are left to the logged halt.

**Tests.** In `HaltScriptsTest`: `aWorkerThatReachesTheExchangeOnlyAfterTheLiftingCancelsNothingNewer` and `aMassCancelOnASteadilySlowLinkTakesNothingFromAfterTheLifting`.
