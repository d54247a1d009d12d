# T1: 720,000 shares of position limits stalled the log nodes (partly open)

**Seen.** [With its stakes in pages](a-large-lanes-stakes-stopped-both-log-nodes.md), a cluster of 720 strategies under 1,000 position limits still did not trade. The next size has about 700,000 subscriptions, and each can be a share on two sides.

| Cause | Change |
|---|---|
| Each amount was an entry of a `TreeMap`, about 80 bytes in three objects. A node kept it as a share, as unreleased, and again in the allotter. | `Amounts` has two sorted arrays, 12 bytes an entry. The codec reads every map from numbers to amounts as one, from the same bytes. |
| Each division built the claims of all measures, and kept them until its end. | It divides one measure at a time. |
| Any usage made it divide all 2,003 measures. | `UnsettledMeasures` picks those in which something changed. A change of use alone waits its turn, 200,000 stakes a division, so a share that somebody lacks waits for no others. |
| A stake with a new usage travelled with all its shares. | From cluster version 6, a view leaves out the shares that have not changed. |
| A round could hold 256 strategies' 2,000 amounts each. | It ends at 100,000 amounts. |
| The allotter asked both members every 20 ms, answered or not, and each answer is a page of half a megabyte. A slow node thus got slower. | A member that owes an answer is not asked again for 500 ms. |
| Nothing refused more. | The command refuses growth past 400,000 shares. No leader can count all lanes' shares, so `ShareCount` does. It describes the strategies only if their number times the limits could pass that. |

**Not chosen.** Giving a share only once a member wants the symbol would store least. But each symbol's first order would then be denied.
Dividing a new policy some measures at a time would make every round touch every strategy, and send all their shares back each time.

**What went wrong.** The first form of the shorter view decided twice whether a stake's shares were left out, the second time from the stake without them. The allotter then took those shares for none, and gave 137% of a limit. `GroupScriptsTest` caught it before it was merged.

The repeated looks were found last. On a machine with a load of 250, a run of 2,000 strategies with 360 limited symbols each logged no share in 85 s, while lane 0 went through 30 terms. The cause was read from the code, and that run cannot tell it from starvation.
The changes were not timed one by one.

**Result.** 2,000 strategies with 360 limited symbols each and a limit on gross value, in 4 lanes, at 2,000 ticks and 5,000 orders a second for 15 s, with a timeout of 200 ms. The runs alternated on 32 quiet cores, and the host withheld 1 to 6 s in each.

| Build | Three runs |
|---|---|
| Before | Two did not open the market within 80 s. In the third, no strategy traded from 2 s on. The log nodes made 50 to 74 full or degenerated collections. |
| After | Every promise held, and none of 74,971 intents expired. p50 7.2, 7.4 and 7.6 ms; p99 116, 119 and 86 ms. The longest collection took 45 ms. |

The tail is long, and was not traced. The lab's shaper was 91% busy. A million shares, tight limits and faults were not run at this size.

**Open.** With all of these changes, a like run failed on a machine with a load of 85 to 145. Lane 0 changed leader every few seconds, also before the policy, and no allotter got to its second round.
The market opened once the limits were in force, with every share still zero. The denied strategies then logged 35,000 usages in one lane, most with hundreds of wishes. From 12 s after the open, both log nodes' heaps were full.
Leads, by reading: each new allotter must hear all stakes before it gives anything, though a follower could have listened already; the plans of ended allotters stay queued on one thread, each with its own stakes; and a usage lists every wish each time.

**The queued plans.** The second lead was real. Each term's allotter and loss watch allowed themselves one background job, but a node bounded nothing. With its thread held, 30 terms left 60 jobs queued.
Each division keeps its term's copy of every stake, by arithmetic 17 MB of shares at this size and up to as much again in releases and wishes. So some dozens of terms fill a heap of 1.4 GB, and the present term's division and judgement of losses wait behind them all.
`SingleJob` outlasts the term, so a node now holds one job of each kind. `LimitServiceTest` shows both counts. The starved run was not repeated, so it is not known that this was the only cause. The other two leads stand.
Spacing a strategy's usages by their number of wishes was not done: it would delay the shares of wide strategies, and could not be timed.

**The workers were next.** A model testing these changes on 32 cores ran 720 strategies under 1,000 limits each. The log nodes were sound, but 22,667 of 24,991 intents expired. The workers' lanes were 92% busy, nearly all in `UsageReporter.report`.
Each change of a share asked for a report, each report walked 2,000 measures, and each moved the shares again. Now a strategy with 200 measures or more answers new shares only at a checkpoint, and asks for room less often.

| Strategies of 1,000 limited symbols | With that change, in three runs |
|---|---|
| 400 | Every promise held, and none of 30,000 intents expired. p50 4.0 to 5.3 ms, p99 101 to 119. `cef51b42` failed its one run. |
| 720 | All failed P9: 1,278, 21 and 57 intents expired. The lanes were still 88% busy, now mostly with the reports at checkpoints. |

So the command refuses more than 400,000 shares, which is the limit that the manual stated and nothing enforced. The first form of the check allowed a million.

**Left to try.** Report only the measures that have changed, which should let the limit rise again. The lab logs its policy past `ShareCount`, and two commands at once can each pass it.

**Tests.** `UsageReportsTest` shows which strategies report at once. `UnsettledMeasuresTest` compares 20,000 partial divisions with whole ones, and divides 700,000 shares. `AmountsTest`, `PagedStakesTest` and `ShareCountTest` have the rest.
