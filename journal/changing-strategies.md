# Changing a strategy at one position

## The problem

Parameters, symbols, data, positions and code must change at one log position in both replicas. The change has to survive a
restore from a snapshot taken before it, and copying gigabytes must not hold up the strategies that share the thread.

## One entry for all of them

Each of these makes `declare` give another answer, so one entry carries the whole new deployment, and one path applies it.
Retiring is the same entry, with no code and no state. That keeps about 130 KB of books for each retired strategy, but late
fills are booked as ever, and the log node, snapshots and checker needed no notion of a strategy that has gone. Pausing and
cancelling orders are applied in place by the replayer, so that they never wait behind a load.

An entry carries the number of the change, and the leader logs only the next. That makes a retry harmless and stops two
operators from overwriting each other. Start-of-day positions are part of the deployment and add to the fills. Setting the
position outright would not be safe to repeat, since a fill can come between two tries.

## Which deployment does a snapshot go with?

| Option | Verdict |
|---|---|
| The log node keeps each strategy's history | Its summary is rewritten every 10 timeouts, and would grow with every change. Pruning needs to know every snapshot that might come back, backups included. |
| The memory holds its own deployment (chosen) | The log node keeps the first and the latest. Snapshots had to stop being matched by size, which removed code. |

Symbols are only ever appended, and a dropped one is muted. Arrays indexed by symbol thus need no remapping, and the latest
deployment names every symbol that a replica at any earlier position can need.

## Copy, or change in place?

A change of parameters on 1 GiB of state took 6 to 14 ms in place, most of it in a cold JVM, and 989 ms by copying. New code
always gets a copy: its hook needs the old state intact, and may write more than an undo log holds. The dry run is the same
work, discarded, on the standby's live state. A dry run in the command's own process would have seen only zeros.

## What went wrong

- The first version released the grant while a replica was revised. In a lab run with five changes, the emitters changed 8
  times, 6 of them to the other site, and the changed strategy waited up to 118 ms. The lease already had a way to give one
  replica's lag apart, so the emitter now follows the new replica and keeps its epoch.
- A slow replica's position was read from its replayer, which runs on past a change that stops the replica. A snapshot
  taken then would have had the wrong position. This was found by reading, before any run.
- A timer was cancelled before its callback ran, and while a strategy was faulted. Fixed code would never have had its
  periodic timer again. Timers now wait out a fault.
- The simulator upgraded the pairs hedger to other code and back. It then got an event of a leg whose pairing had been
  dropped, and threw. The runtime was right and the example was not: upgraded code inherits orders.
- A stopped replica was first marked by a further `long` in the runner, and deliveries seemed 3 ns slower. After removing it
  they still did, and a third series showed no difference (68.4 against 69.6 ns). It was the shared machine's noise.

## Data sets

They go through the log nodes, as jars do, since any worker that a strategy moves to can reach its log node. The receiver sets
the pace, one 64 KiB piece at a time, and reads each piece in place: decoding 1.5 GB into arrays would have meant collections
in a log node. Workers load a data set before the entry is logged, so the strategy stands still only for the change itself.
Mapping a file would spare a worker the fetch after a restart, but would put page faults on the tick path.

## A change with 40,000 symbols

One more symbol held such a strategy up for 489 ms of its 500 (COPY). A profile of the worker showed no single cause: the symbols were unpacked several times, the ledger was copied word by word, and the emitter ran
all of it uncompiled, since only the standby rehearses. Thread time for one change with no strategy code, in three fresh JVMs each, on a busy machine:

| | First change | Later changes | Decoding the entry | Bytes made for each symbol |
|---|---|---|---|---|
| `d0432f56` | 114 to 172 ms | 86 to 129 ms | 4 to 14 ms | 1,980 |
| Symbols unpacked once, and the ledger filled as it is used | 86 to 97 ms | 17 to 44 ms | 0 to 5 ms | 650 |

Both workers now also practise the change on an empty replica when it is prepared, so that the real one is a later change. That part has no figure of its own. A cluster run before it, under a load of over 100 on 32 cores,
still showed 451 ms for the first change and 188 ms for the second, and is no measure.

A long `onUpgrade` and new capacities have [their own file](slow-changes.md).
