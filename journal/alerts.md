# The desk decides what is an alert, and Prometheus passes it on

## Problem

The status had a list of sentences under `alarms`. Nothing could be routed, silenced or looked up, and one piece of code found a lost
peer by comparing a sentence. A faulted strategy appeared twice, by number. A mismatch of hashes left no trace in the status: the
replicas are rebuilt and trade again between two looks. Nodes logged nothing at all about grants.

## Where a condition is written

| Option | Why not, or why |
|---|---|
| In PromQL, over raw metrics | The dashboard and `status` need the same alerts with no Prometheus, so each would be written twice. "This site cannot be lost" also needs the topology. |
| In each node | No node sees enough, and it would be work on a lane's thread. |
| **In one function of the nodes' status** | `status` shows its result. The desk adds a hold and a start time, and exports one series for each alert. A rule is then the same line for every alert. |

The price is that thresholds are not settings. Anyone who wants others has the raw metrics.

Mismatches and cancellations were first to be found by the desk, as a rise in a counter. Then `status` could not show them, and a desk that
restarted would forget them. The lane's state keeps the log time of the last one instead, and the condition needs no memory.

## Telling why

A line for each grant would be 2,000 lines when a site with 2,000 strategies dies, built on the leader's thread while orders wait. The leader
only counts, by cause and site, and speaks 200 ms later. In a lab run with 4,000 strategies that failover was five lines: an election, a pause, a
grant, and two for the resumption.

The cause could have gone into the `Grant` entry, where it would survive the leader. It would then be said by both log nodes, and again at each
replay, so it stays with the one that decided.

javac links each `+` of strings at its first use, which for these lines is during the failover. `-XDstringConcat=inline` avoids that.
Set for the whole build, it stopped every example from loading: the determinism check refuses `StringBuilder`. It is now set for three modules.

## Latency

Each emitter keeps one cumulative HdrHistogram, and each desk subtracts its previous copy. Resetting at each read would be cheaper, but two
desks would steal each other's orders. Against `exchange.csv`, a run counted all 11,106 orders, with a mean 0.28 ms higher.

## What running it found

- The forecast for the witness was held for 15 s, so that a burst would not raise it. In the drill it came with one second left. It now
  counts only unbroken growth, and is held for 5 s. It then read 29 s when 21 s were left, from a scrape up to 3 s old.
- A paused strategy is denied every order, so `RiskDenials` fired after each `resume`. Denials that an operator asked for no longer count.
- "Can this site be lost" first used the test for maintenance, which refuses when the twin is handed over or the witness is half full. A
  failover works in both cases, so the two questions now differ there.
- The runbook gave `orders --strategy NAME`, which does not exist.

## An alert that came 2.85 s into an outage

The audit's `--storms 960403..960403` saw no alert for a stop at a desk that had just restarted (ALERT). The guess was that a hold starts when this desk first sees a condition. But a first look waits for no hold,
and that desk's did raise `LaneWithoutLeader`, 1.8 s into the outage. Its output and the ages of its answers show two other causes, and neither needs a restart.

- The lanes had leaders 80 ms later, so that alert cleared, and `StrategyNotTrading` began a hold of its own. Nothing was raised in between, though nothing traded. It now waits for no hold while, or straight after, `LaneWithoutLeader` is raised.
  The price is that it can be raised for a moment after a long election, or for a failover in another lane during one.
- That hold of 250 ms lasted 800 ms. An export had asked for a fresh look about 100 ms after the stop was first seen. The poller took that for its second look, found nothing new, and went back to its period of 750 ms.
  `LookPace` now keeps the second look owed until one is late enough to end the hold.

Dating a condition by the nodes' word was not built: it needs a time for each cause of a stop. `AlertBoardTest` and `LookPaceTest` have one cause each. The storm was not run again.
