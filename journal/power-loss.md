# Testing power loss on real machines

## Problem

The lab's `reboot` is a kill and an emptied scratch directory: the page cache survives, so a missing sync passes. The
simulator loses unsynced sectors, but runs no real file system. And nothing could judge a cluster that the lab had not
started. The current figures are in [docs/internals/testing.md](../testing/README.md#power-loss-on-real-machines).

## Decisions

**The lab's evidence, not a second checker.** `lab audit` reuses the monitor, the settling rule and the replay. Cutting power
and copying files differ at every site, so they stay outside: the only hook is one shell command. A real cluster's exchange
knows no strategy names, so the request for `exchange.csv` now carries them.

**Three clusters take the same cuts.** The cut that was available keeps direct writes, and the log writes that way, so a pass
with production settings says nothing about syncs. A second cluster writes through the page cache, and a third also skips its
syncs. Running them at once means that the control fails on the very cuts that the others survive.

The control survived three cuts of one member, because the other two refilled it. Only the first cut of all three broke it:
the witness came back at position 431,240 of 478,608 committed, and both sites reported damaged files and refused to serve.
So cuts of one member alone prove nothing about syncs.

**Compare the recovered log, not the later commit position.** New entries soon carry a commit position past its old value,
even if old ones were lost. `check.py` uses the position that a member prints when it ends recovery. After one cut of all four
machines, it equalled the last reported commit exactly, in both lanes.

**Freeze, then cut.** The machines could be cut only one at a time, about 0.4 s apart, which is time enough for the survivors
to sync everything. Stopping all processes at an agreed instant first takes that time away.

## The three clusters

The first test ran one cluster for each `--writes`, on the same four machines and through 15 cuts of the same kinds as the later run's.

| | `direct` | `cached` | `unsynced` |
|---|---|---|---|
| P1 to P8 | held | held | failed: the log could not be replayed |
| Restarts that had all that was committed | 27 of 27 | 27 of 27 | the 3 single cuts, then none |
| Saved intents | 172,807 | 172,674 | |
| Taken by the exchange; expired unsent | 166,757; 6,050 | 166,588; 6,086 | |
| Resent or duplicate orders | 0 | 0 | |
| Longest pause in a strategy's orders when one site was cut | 0.55 s | 0.56 s | |
| After a cut of all, from a member's start until every strategy traded | 2.9 to 5.9 s | 3.8 to 9.4 s | never |
| The whole pause in orders, with starting the JVMs | 9.6 to 11.7 s | 10.6 to 15.7 s | |

In the seconds after a restart, with six JVMs warming up on four cores, a strategy paused again for up to 1.7 s. The later run
had the machines to itself, so its shorter times do not show that the product got faster.

## What went wrong

The first audit of both sound clusters reported P8 broken, with every site's position zero. The fault was the audit's: it took
a plain survey, which leaves positions out. `OperatingTest` now runs an audit and fails on that. The same clusters, still up
and untouched, were audited again and passed.

The cuts found no fault in the nodes. A status request that gives up during a starting node's TLS handshake raises an alarm
there (`TLS failed: failure when writing TLS control frames`), 37 times in the two clusters. It is harmless.

## Two rounds with operators at work

Each was one run of `tools.audit across` on five machines of 8 cores, with cached writes and a timeout of 300 ms. The power was cut for about 5 s at North,
South, the witness, the exchange, and then all three members. There was no `unsynced` control.

| | Seed 1, on `30f595fe` | Seed 2, on `93b8de56` |
|---|---|---|
| P1 to P8 | held | held |
| P9 | held | **broken** |
| Restarts of a member that had all that was committed | 6 of 6 | 6 of 6 |
| Saved intents; expired unsent | 184,362; 10,782 | 183,263; 4,956 |

In the second, North and the witness lost touch for about 1.9 s while South was down, so nothing could commit, and 907 intents breached P9. Nobody had planned that
fault. Both answered the audit throughout, both lanes stopped together, and the status showed `LinkDown`. That points at the network between the two machines, but it is not
proven. The run was not repeated.

`check.py` used to fail such a round, because it waited for retired strategies. It now counts only the seconds in which a strategy was due.
