# T2: a desk showed strategies as waiting while they traded

Found by the independent check of the promises, in 2 of 16 runs, each beside a starved process.

**Cause.** The status judged by one moment. The two records show:

| The answer | What happened |
|---|---|
| `waiting`, "north.worker1 has no lease" | The lease lapsed for about 0.1 s. The held orders then went, in time. |
| `halted` | It was halted, for about 0.2 s, and sent no new order meanwhile. The desk answered from its last look, and did not say how old that was. The check takes so short a gap for steady trading. |

A replica that was over 100 ms behind also showed as `waiting`, though all its orders went out.

**Fix.** `OrderFlows` notes when each emitter last had a lease, moved on in the log, and was within its age limit. A strategy is `waiting`, and raises `StrategyNotTrading`, once that is 250 ms ago. Until then
it is `trading`, its detail starts with "delayed", and the cluster is not ready. "Can be lost" and `maintenance` still judge by the moment. The status and the list of strategies give `ageMs`.

The first form of this showed a strategy as trading between two emitters, which the audit caught. Only orders under the present grant count now, and none while the lane has no leader.

**Test.** `DelayedOrStoppedTest`. Its two tests of delays failed before on all three seeds, and its two of stops hold before and after. `AccessTest.theStatusSaysHowOldItIs`.

**Cost.** A stop shows up to 250 ms later. A desk that sees a delay looks again after that long, so the latest alert comes no later than before.

**NX11.** A later tester saw `waiting` during planned moves of 20 to 70 ms. That is true, since no order goes out between two emitters. The manual named only the 250 ms, and now names both.
