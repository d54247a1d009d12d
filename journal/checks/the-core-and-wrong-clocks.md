# The core under load: finds at `cef51b42`

The scripts that it names are not kept here. It describes its own time; [the state of each find](../bug-round-of-0-7.md) may have changed.

**The question for the 32-core machine.** With enough cores that time can be judged, does a loaded cluster keep every promise at the default failure timeout of 40 ms, while links are cut or slow, wall clocks jump, nodes die, pause and restart, and strategies hold 2 GB? On 8 shared cores every run is starved, so P5, P7 and P9 cannot be judged there. One machine of 32 cores is the smallest that answers it.

**The answer.** At the simulated exchange it nearly does: no order was lost, doubled or reordered, and only two intents expired beside a healthy site. At a FIX venue, wall clocks break it in five ways. One of them sends stale orders.

Each script starts unchanged nodes as separate processes, beside a mock venue and feed. A preloaded library, which the script builds from `shift.c` with `gcc`, gives each site its own wall clock. Run a script from a built checkout's root, with the base port in `PORT`. It takes about 70 to 90 s, and exits with 0 if the product is right, 1 if the bug shows, and 2 if the rig failed. `CONTROL=1` leaves the wrong clock out. The failure timeout is 500 ms, and `TIMEOUT=40ms` gives the default. CK1 to CK3 showed with both. The causes come from reading.

## CK3: one site's wrong date sends stale orders, and then stops all trading

One site's wall clock is a day ahead when an ITCH session begins or its log node starts. The other site is sound.

- **Log time leaps a day ahead,** and the sound site's handler raises `FeedTimeWrong`. About two thirds of the orders are not made.
- **The age limit no longer holds.** After a pause of both workers, 13 to 35 orders reached the venue over 1.5 s old, and up to 4.7 s, against a limit of 0.5 s.
- **Once the clock is put right, nothing trades.** Restarting the log nodes in turn does not help. Restarting both at once brings orders back and the status says `READY`, but the strategy's time is still a day ahead. By reading, its timers then stand still for a day, after all those due within a day have fired early.

It breaks S16, P7, I7, P9 and S7. `TickNumberer.java:401` takes the feed's date from the wall clock alone. `VenueDays.java:71` then believes any time that this same wall clock has reached, whatever the venue's says. By reading, it takes 23 hours or more.

It showed in 8 of 8 runs, and the stale orders in all 4 that looked for them. The control passed. The script is `ck3-one-sites-wrong-date-moves-log-time.py`, and `MEND=1` adds the restart of both.

## CK1: a step of the clock during a pause makes every order on a tick expire

One log node pauses for 10 s, and its wall clock steps 1 s ahead meanwhile. **No order on a tick reaches the venue from either site after that,** even once the clock is put right. It lasted for the 45 s that were watched, until that log node was killed. The alert says only that intents are cancelled unsent.

It breaks S16, X23, P9 and S7. `GatewayClock.java:278` takes a step of up to an eighth of the time since its last sample for drift, and adds it to the steady offset. The step back counts as a jump and is ignored. That site then pulls the other up. So any pause of over 4 s can hide a step beyond the default age limit.

It showed in 5 of 5 runs, one with FIX market data (`TICKS=fix`). The pause alone passed twice, and the step alone once (`CONTROL=2`). A step back did no harm. The script is `ck1-a-step-of-the-clock-in-a-pause-expires-all-orders.py`. The lab's `clock-jump` during a `pause` did not show it, probably because a paused node gets its jump only after waking.

## CK2: a later pause makes a node trust its fast clock

One log node starts with its wall clock 1 s fast, rightly ignores it, and trades. Later it pauses for 2 s. **The same outage as in CK1 follows.**

It breaks S16, X23, P9 and S7. `GatewayClock.java:154` takes the time that a reading may have waited, up to 3 s, for agreement with the wall clock. It does so even when the clock is already set by another, and line 149 makes that final.

It showed in 4 of 4 runs. Two controls passed. In a fifth run the rig failed, since the mock venue sends no report again after a lost connection. The script is `ck2-a-pause-makes-a-fast-clock-trusted.py`.

## CK4: two fast clocks outvote the venue

Both log nodes start with clocks that are equally fast, as with one bad time server, before the venue takes Logons. **Every order on a tick expires, also after both clocks are put right.** With 10 minutes, a restart of both log nodes did not help either, since the log holds that time. 2 s are enough for the outage.

It breaks S16 and S7. X23 allows the other site's agreement, but `GatewayClock.java:149` then never hears the venue's Logon, which contradicts both.

It showed in 4 of 4 runs with the venue closed at the start, and in 2 of 4 with it open, where it is a race. The control passed. With ITCH, two slow clocks (1.8 s or 10 minutes) stop trading only while they are wrong. The script is `ck4-two-fast-clocks-outvote-the-venue.py`.

## CK5: slow clocks at the start of an ITCH session stop all ticks

Both clocks jump two hours back before a new session. The handlers date it yesterday and give no ticks, although the gateway knows the venue's time. Trading resumes once the clocks are right. The runbook says to fix the clocks, but S16 says that they play no part. The cause is CK3's first.

It showed in 3 of 3 runs. Half an hour passed, and so did two hours at one site. Use CK3's script with `WHO=north,south BY=-7200`.

## What held

33 lab runs had 3.5 million intents and 1,333 faults, all at 40 ms. A separate checker compared the exchange's record with the log's intents, and checked order, epochs, ages, hashes, and positions summed from the fills. It does not judge P5's 3 s, for which the lab's verdict stands. One strategy kept its own books of outcomes and fills. Another put a digest of all its ticks in its orders, and 108,876 of those matched a run with no fault or were that run's own. The scripts and results are in `load/`. Most runs had 10 or 11 cores, and the host withheld up to 13% of the CPU at first.

| Runs | Faults | Result |
|---|---|---|
| 12, at 50,000 ticks a second | One site's links cut either way, slow by 10 ms to 3 s, hiccuping or flapping. Its kills, pauses, slow disks and clock jumps. In two, a sick witness throughout. | No intent expired. |
| 5 storms | All of those anywhere, with empty and old disks. Two had four days, halts and faults of the exchange. | Safe, and settled. Each must-send order that was cancelled lay before a halt. |
| 3, with two strategies of 2 GB | Snapshots, pauses, splits, empty and damaged disks | Safe. Nothing expired in two. The third lost both twins, and later the only loaded replica. |
| 3, at the brief's full load on 32 cores | Five splits, slow links, a lost feed, an isolated site and a paused site | Safe. Two intents expired, at one split. |
| 8, at a FIX venue | Clock jumps, restarts under a wrong clock, and one storm | None lost or doubled. The storm had 123 late orders, and those looked at had met a link slowed by 300 ms (K105). Two runs broke P9 while other runs crowded their cores. One of those passed when repeated alone, and the other was not repeated. |

## Leads

- At the brief's full load, the first split of a run cost 446 ms and two expired intents, which the lab excused for lack of cores. The other four cost 60 to 136 ms. A cold path to the witness may be the cause.
- A `lift` that ends nothing, because the halt reached the log after the operator looked, is still noted as "halt of * lifted" (`CommandNotes.java:21`). The strategies stayed halted. It was seen once, and the same text goes to the events.
- A worker with an empty disk, whose fetch was cut off by a second kill, was still loading a strategy of 2 GB 30 s later. Whether that was only `snapshot_rate` was not traced.
- Not tried: a firm's own feed or a calendar under a wrong clock, the simulated exchange's restart under one, clocks that run at different rates, data sets of 2 GB, and a thin link to the witness.
