# NO51: after the upgrade the exchange never started on its market file

Found by the tester of the operator's tools, on real processes. A 0.2.0 cluster played a file of quotes with a last price. After the upgrade the exchange stopped at each start:
its journal "was written for another market". Release 0.2.0 no longer opened the data either.

**Cause.** The fixes for K8, AR6 and NR2 gave such files other ticks. The journal and the log know ticks by number, and symbols by their rank among the ticks, so the exchange was right to stop.
Dropping its check could have given one symbol's positions to another.

**Fix.** A cluster keeps the reading that it was made with. `Reading.SECOND` is that of 0.2.0. Stored settings that name a file and pin none have it, and `configure` carries it on.
Any later change to what a file gives must leave the released readings as they are.

**Test.** `ScenarioMarketsTest`, and `VendorLayoutsTest.theLiteralReadingNeverChanges`. On 4,000 generated files, the literal reading gave the same symbols, ticks and refusals as the jars of 0.2.0.

**Cost.** An upgraded cluster keeps the false trades. Only a new cluster has the new reading.

Release 0.2.0 had itself changed the reading of 0.1.0. That is [NO54](no54-a-market-file-of-the-first-release.md).
