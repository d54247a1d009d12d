# The new fixes under load

**Questions for the 32-core machine.** Eight shared cores starve these runs, so progress cannot be judged there. One machine of 32 cores is the smallest that answers them.

1. Does `tools.check --large` pass on the new build, with every run judged?
2. Do 720 strategies under 1,000 position limits each trade (T1), and are 1,100 refused? Does `resume '*'` leave 60 strategies of 44,000 symbols trading (CR1)?
3. Does a loaded cluster of the released build, with drop copies, cross cancels and a named feed, keep right books while it is upgraded, taken back, upgraded again and finalized?
4. Under storms at a FIX venue with drop copies, cross cancels and busts, are there wrong books, false alerts, stopped logins or days that never settle?

The first build was 8f356aef2, and the second 23de02a86. The released build is cef51b42.

## The large check

| Build | Result |
|---|---|
| First | Exit 1. 29 of 31 runs passed. Two were only safe, since the hypervisor took about 45% of their cores for a second. It was not repeated. |
| Second | Exit 0. 31 of 31 passed, and all were judged. An earlier start was stopped after 16 s, with no result, to make room for other runs. |

## Finds

**DK6 still shows on the second build.** An adjustment made just before an export is neither in it nor in the stream from its end. It showed in 3 of 7 runs of the finder's script, and in 3 of 6 with the stream read for 5 s. The control passed once. In three of the four misses with the longer read, an export from that same end also lacked the row 5 s later. The cause was not traced.

**FX11 still shows on the second build,** in 2 of 2 runs. `venue certify` gives no verdict on a refused cross cancel.

**T1 is mended at 400,000 shares, and not at 720,000.** Each strategy has 1,000 position limits, and the market has 2,000 ticks a second.

| Strategies | Build | Result |
|---|---|---|
| 720 | Released | It never became ready (1 run). |
| 720 | First | 22,667 of 24,991 intents expired, and 14,280 of 14,561 while stacks were sampled. |
| 720, no group | First | Passed (1 run). |
| 720 | Second | 1,278 of 14,577 expired, 21 of 27,075 while stacks were sampled, and 57 of 24,991. |
| 400 | Second | 3 of 3 passed, and nothing expired. p50 was 4.0 to 5.3 ms, and p99 101 to 119 ms. |
| 400 | Released | It made no intent (1 run). |

The workers' lane threads are about 90% busy. On the second build about half of their samples are in `UsageReporter.report`, mostly at checkpoints.
On the first build, `apply` refused 1,100 strategies. The lab did not, since `Opening` logs its policy past `ShareCount`. The later bound of 400,000 was not run.

**A login is handed back to a site that cannot reach the venue (F6).** The other site takes it 2.5 s into the cut, logs it out a second later, and it stays down until the cut ends. By reading, `Handback.poll` is not told whether that site reaches the venue.
With drop copies and cross cancels it showed in 4 of 4 cut and mute runs on the first build, and 2 of 2 on the released one. With neither it showed in `takeover-cut-north`, and not in `takeover-mute-north`.
The audit called the first build's runs only safe, since the host was busy. The venue's record of Logouts shows the cause in the four that were read. It was not run on the second build.

**With drop copies and a venue's surprises, listings fail the audit's check of books.** 4 of 12 storms failed on the first build. Of three of those seeds, the released build failed two, and none failed without surprises.
During a login's loss, a listing shows different orders at different moments. Judged order by order, all 24 such listings were true within their stated age. The final books were right. The checker or the promise should say which is meant.

**A day never settled in the simulator, and that is mended.** FIX seeds 474, 950, 1433 and 1545 of 1 to 1,800 failed on the first build. A rejection ended an order while its cancel was unanswered. All four hold on the second. A mock venue did not show it on real nodes.

**A false `FeedTimeWrong`** shows when a site wakes from a pause of 4 s, for a firm's own feed. The released build does the same. Ticks stayed right. It was not traced.

## What held

- First build: three upgrades, each taken back, repeated and finalized, with 203,391 requests at five venues. Two had faults. Five storms had 128,881 requests, and two of them had busts that only drop copies told. No request was lost, doubled or reordered, and all positions matched. In all but the finder's plain storm, the checks also showed no false `DropCopyDiffers`, no repeated or untold lost tick, and a next day that traded. Four earlier runs gave no verdict, through a mistake in the rig.
- First build: CR1 passed at both sizes, once each.
- Second build: seeds 1 to 2,000, and FIX seeds 1 to 600.
- Second build: 216 of 224 outside scripts passed. DK6, FX11, CK4, TC6 and TC7 showed. `resume_many` took 11 s against 10, and fails on the released build too. Two gave no verdict, and passed when run again.

## Not run

The upgrades and storms on the second build, `lm3-late-site.toml`, the other cases in `bugs/limits`, and the journal's shape of 2,000 strategies with 360 limits.
