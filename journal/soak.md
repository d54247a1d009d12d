# What "flat" and "bounded" mean

## Problem

Half an hour of trading must show flat memory and bounded disk, but a JVM's memory rises while it warms up, and a trimmed log
is a sawtooth that swells whenever a site is down. A verdict needs rules. They and the figures are in
[docs/internals/testing.md](../testing/README.md#the-soak-test).

## Decisions

**Resident memory, judged twice.** It covers the heap, direct buffers and strategy state at once. A fitted slope would read an
outage's one step as a leak, so the checker takes the median of the minute-to-minute changes, and separately limits the total.
Both limits were set before the first full run. In it, the median was at most 0.04 MiB a minute in 13 of 14 process lives, and 0.32 in a
worker that was judged on only 5 minutes. A leak below 1 MiB a minute would pass the rule, so the checker prints the figure.

The witness came close to the total: 62 of 64 MiB. Its log cache is touched only when a site is down, and it held 34 and then
61 MiB of log in the two outages. A longer outage would break this rule without any leak.

**Disk peaks in quiet periods.** The last 5 minutes are compared with minutes 5 to 10. The outages fall between, so the check
also shows that the space they took was given back: South's log rose from 177 to 285 MiB and fell to 176.

**A second failure after the wipe.** Emitters moving home show only that the rebuilt site can trade its own half. Killing the
other site makes it lead both lanes and trade from every fetched snapshot.

## The three full runs

Every check held in each, on the same kind of machine. The paragraphs above describe the first.

| Run | Intents; expired unsent | Witness, MiB | Restarted workers, MiB | Restarted `south.log`, MiB | North's emitters back |
|---|---|---|---|---|---|
| First | 900,020; 160 | 111 to 173 | up to 619 | 287 | 9.2 s |
| `5105828` | 900,026; 164 | 111 to 146 | 608 to 619 | 290 | 8.9 s |
| `bd9ad54` | 900,027; 198 | 112 to 147 | 637 to 662 | 346 | 9.9 s |

In the last run, restarted workers and `south.log` settled 20 to 56 MiB higher than in the one before, and then stayed level.
The cause was not looked into.

## What it found

The exchange's data directory grew without end: 25 MB in a 3-minute trial. Its journal now moves to the archive in pieces
([the reasons and the price](exchange-journal.md)), and the directory peaks at 16 MiB. No process leaked.
