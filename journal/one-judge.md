# One judge of where things run

## Problem

Lanes and emitters each had their own margin, loss and back-off ([leader](choosing-the-leader.md), [emitter](choosing-the-emitter.md)), and neither learnt that a network is noisy.
With each of seven links held for 50 ms once in 5 s, every emitter moved 20 times a minute, mostly because its lease ran out. The twin's last silence was remembered, but faded within 6 s, and home was tried again after 2 s.

## Options

| Rule | Verdict |
|---|---|
| Two fading sums of the time lost, with a move when the holder's passes the other's | Not built. A hiccup of 150 ms loses 11,000 ms², while a steady 22 ms must move a lane by 4,500. No price does both. |
| A longer failure timeout on noisy links | It ends the moves, but at 400 ms a death costs that much. |
| **Judge a spell by its length: wait for the holder as long as the other site has itself stalled, up to 200 ms** | Chosen. It covers silence and slowness alike, and costs nothing on clean links. |

The first hiccup cannot be told from a death, so it still moves the emitters that it strikes. So does any one pause of a worker that outlasts its lease.

## Numbers

Simulated, 4 strategies, 30 s of hiccups of 50 to 150 ms, six seeds:

| | Moves |
|---|---|
| Wait twice the other site's stall, and go home unless the *other* site is noisy | 12, 2, 4, 4, 6, 14 |
| Wait three times the longer of both once both recur, and go home only when *home's* stalls are forgotten | 2 in each |

On real processes, one run each, on a machine that other work kept about 80% busy. 100 strategies, 20,000 ticks a second, and 60 s of hiccups of 50 ms:

| | Moves | p99, ms | Longest | Expired |
|---|---|---|---|---|
| `e2c68089` | 2,164 | 47 | 115 | 0 |
| The judge | 40 | 44 | 104 | 0 |

An earlier form moved 391 of 400 emitters in 30 s at 200,000 ticks a second, with the machine 83 to 97% busy. Since then an emitter's first slow spell may last 100 ms. That change was not timed alone.

Simulated failover on clean links, seed 2: a site's death cost 50 ms before and 43 after, and a worker's 45 and 35. The rule for that is the same, so the difference is probably the phase of the renewals.

## Overload

[Only a handover tells](bugs/pr8-bounced-lane.md) an overload from a sick site, if the delays are all that one knows. The log's rate is the missing sign: a lane that bounces while the log grows half as fast again as usual is overloaded, and stays.
Without such a rise it still tries the other site every 8 s, now with one handover and not two. Meanwhile the site that was left counts as what it showed, so a holder that is far worse than that leaves at once.

A silent holder whose twin is too late for any order is now waited for until its age limit, or 1 s. That rule had been [withdrawn](bugs/overload-passed-lanes-back-and-forth.md) because it replaces a dead holder up to 300 ms later.
Such a twin sends only hedges and cancels, and those late already, so the stall that costs nothing was judged to matter more.

## A log node that slows down

A few cases of the sweep missed their bound on p99 by up to 5 ms, when a log node's own process was slow.

| Change, each on top of the last | p99 of "rising 25 ms", seed 2 |
|---|---|
| The judge | 18.4 ms |
| A leader counts its thread's lateness three times | 18.4 |
| The margin is a quarter and not a third; the loss counts the margin too; cheap spells are no hiccups | 17.1 |
| A renewal is overdue after its usual gap | 16.6 |
| The least margin is T/13 and not T/11 | 15.9 |
| A spell outlasts a gap of T and not T/2 | 15.7 |
| A worker's figure is the worse of two renewals | 15.7 |

The bound is 16.6 ms. Of the 12 rising cases of seeds 2 to 5, the last three rows missed 4, 2 and 1. That one is 0.5 ms over. These margins were tuned on those seeds.
All 512 cases of seed 3 hold.

## What went wrong

- The judge heard of a move only at its next weighing. In between, its verdict on the old holder recalled the new one: 154 moves in 8 s.
- A site is unfit for a moment after it resigns. That wiped what it had shown as leader, and the lane bounced again.
- Twins report at different moments, so a common stall gave the sound one a short spell, which then excused the sick one.
- A leader that heard nobody gave the other site's rights to its own worker. The others committed that, and its successor needed 300 ms to undo it. A deaf leader now grants nothing.
- A restarted site used to get its work back after ten timeouts, while its JVM was cold. Every site now rests for 2 s.

## Size

The hope was to lose 700 lines. The 13 classes had 1,965 lines and 40 named durations, and the 14 now have 1,956 and 32. Three rules for when a move pays became two, and four back-offs three.
The judge with its two helpers is 336 lines against 413, and noise, overload and guests took the difference.
The witness's choice is untouched: `TieBreak`, `Rift`, `Comeback`, `SitePace` and `CatchUp`, 770 lines. Most of it keeps two sites from trading in one split, and a site that is not chosen may get no log by which to measure a figure.
