# NO54: a 0.1.0 cluster's exchange never started on its market file

Found by reading the fix of [NO51](no51-a-market-file-after-the-upgrade.md), and then on real processes. A 0.1.0 cluster played a file with rows of one side. After the upgrade its exchange
stopped at each start: the journal "was written for another market".

**Cause.** Release 0.2.0 changed what files give: rows of one side, long pauses, halts in ITCH and LOBSTER, and LOBSTER's order book files. It also refused files that 0.1.0 had played.

**Fix.** `Reading` names the reading of each release. Stored settings with no `timeZone` are those of 0.1.0, and keep `FIRST`. `lab audit` also reads its scenario in the cluster's way.
Since NO51 it had refused an upgraded cluster on a file as one of another market.

**Test.** `FirstReadingTest` and `ScenarioMarketsTest`. The upgraded cluster kept its positions and traded a second day. On 20,000 generated CSV, LOBSTER and ITCH files and four real ones,
each old reading gave its release's symbols and ticks for every file that the release took: 12,505 for 0.1.0 and 10,213 for 0.2.0.

**Cost.** The readers have a dozen more conditions. If 0.2.0 configured such a cluster again, its settings no longer show where it came from, and the exchange stops under both releases.
The changelog's way through, by one key in `cluster.json`, was run.
