# Following the manual as a newcomer

**Problem.** The manual had been written by those who wrote the code, one feature at a time. It was accurate, but nobody had tested whether it was enough.

## The walk

A model that had seen neither the code nor the architecture page followed only the README and the manual, at commit `38ccba44`. It built the archive and unpacked it outside the checkout. It wrote a strategy with a
moving average, market orders and a size that a signal sets, and tested and backtested it. It then deployed it at the FIX test venue on loopback, applied group limits, sent signals, followed the stream, killed North,
flattened, exported and replayed.

| | Java 17 | Java 25 |
|---|---|---|
| The project's tests | Passed | Passed |
| The backtest's hash | -8031163682577884307 | The same |
| Positions after the loss of North, in the books and at the venue | 180 and -40 in both | -490 and 610 in both |
| Fills in the stream, and in the export | 314 in both | 553 in both |
| `demo`, and `demo --fix` | Not run | Every promise held. At the FIX venue 127 of 3,011 intents expired, none beside a healthy way. |

Each was run once, on a machine with a load average of about 50.

## What tripped it

| Trip | Root | Mended by |
|---|---|---|
| Every example of the signals page failed with `Missing required option: '--cluster=DIR'`. Those of manual control had the same gap. | The option was so tedious that the manual's own authors left it out. | `TWINLANE_CLUSTER` |
| `market.fill(order)` of a market order said that a fill needs "a quantity from 1 to 30". The quantity was 30. | One message for two causes | A message that names the other `fill` |
| `--class Drift` said that the jar has no such class. | It needs the package. | The message says so. |
| Each complete export printed `the export ends before TIME`, which read as a failure. | Wording | `covers the time before` |
| `user add` said "It holds at north.desk once you have copied...". | Wording | An instruction |
| The status listed a lane 62 in a cluster of two lanes. | It is the gateway's log. | The venue's page |
| The test venue's positions name strategy `0`, so `reconcile` found every position different. | That venue knows only the number in an order's ID. | The venue's page |
| After the takeover the status said `NOT READY`, although the strategy traded. | It has no standby. | The tutorial |
| The examples of groups and signals used symbols that the practice cluster lacks. | | They now run on the venue page's cluster. |

Two options for the first trip were weighed. Adding `--cluster prod` to every example would have mended the pages and left the tedium. Searching the working directory for a cluster needs no setting, but a halt must
never depend on where a shell happens to be. With `--log`, the variable is ignored, since those files may be of another cluster, whose symbols have other names.

## The upgrade steps

The changelog's steps were then followed once on real processes, from the archive of `d0432f56`. Signals, groups, a new symbol and a flatten worked with no `cluster finalize`, although four pages had asked for it. A replay across the upgrade matched all 94 hashes.
The steps said only `halt --all`, so resting orders filled afterwards, and a position of 10 became -490. They now say `--cancel-orders`.

## The rewrite

Reading was harder than doing. The first page used "lane", "lease", "grant" and "outbox" before its glossary. Five pages each held several subjects, and rules shared their sentences with their exceptions.

- Concepts now builds the terms up in order, before the takeover uses them.
- The API, monitoring, the audit trail, placement, configuration and testing a strategy each got a page.
- What a refusal says for itself was cut, as were repeats. Limits moved to the end of each page.
- Three statements had gone stale: that links never renew their TLS keys, that the room for open orders cannot change, and that any bust stops a login.

The rewritten pages went from 35,100 words to 31,600, although most sentences got longer.

## A later walk

Another model that had not seen the code started from the archive of `350eaa08`. It ran the shell blocks of the tutorial and the venue's page, changing only paths and ports. It then wrote a breakout strategy, with immediate entries and
must-send exits on a timer. Its cluster was that of the installing page, with the default timeout, two workers a site, a loopback address for each host and the FIX test venue. Nodes were started without systemd, so the units were not tried.
It ran `venue certify`, killed North, explained an order, read the stream and brought North back.

| One run each, on a machine shared with other work | Java 17 | Java 25 |
|---|---|---|
| The tutorial, the strategy's tests, and all 13 steps of `certify` | Passed | Passed |
| The backtest's hash, with fees and queues | -3534464204708412327 | The same |
| Positions at the close, in the books and at the venue | 100 and 100 in both | 100 and -100 in both |
| Fills in the stream and in the export, row for row | 280 | 265 |
| Live hashes that a replay matched | All 226 | All 212 |
| Intents that expired in `demo` | 0 of 3,008 | 0 of 3,011 |
| In `demo --fix`, none of them beside a healthy way | 33 of 3,009 | 80 of 3,004 |

Every promise held in the demos. On Java 17, the changelog's steps also took a trading cluster up from `d0432f56`, with its old jars. Its positions were unchanged, and replays across the upgrade matched all 314 hashes.

| Trip | Outcome |
|---|---|
| Both tests failed at first, since five ticks were 0.0005 in the harness and are 0.05 on a cluster. | The harness's page says so. Another default would change the results of users' tests. |
| No page lists the methods of a `Ring` or a `Table`, or said that the archive has Javadoc. | The strategies' page points to it. |
| The tutorial showed 810 orders for a backtest that makes 807. | Corrected |
| The installing page said that the doctor times links while no node runs. It only warns then. | Corrected |
| `demo --fix` prints `p99 never sent` just above `PASS`. | The venue's page says why intents expire there. |
| Every Maven build opened with a warning of a malformed project. | A plugin got its version. |
| `explain` left out the limit on a position's value. | It now shows it. |
| After the loss of North, the status listed the retired `certify` strategy as `away`. | Not mended |

The walk from the strategy to the venue was repeated at `facf8add`, once on each Java. Positions, streams and hashes agreed again, but **`certify` failed on Java 17**, with `it has no replica at hand` from both workers.
It reads its strategy's gauges straight after the deployment, and gave up at the first read that got no answer. It now asks again until its timeout. `CertifyCommandTest` plays that answer; the race was not provoked again on real processes.
