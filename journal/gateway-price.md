# The gateway's price

At a tenth of `open.toml`, the median FIX order took 12 to 18 ms and p99 was 147 to 245 ms, against about 3 and 5 on the direct path. The whole load did not run.
The aim was a p50 within 1.3 ms of the direct path's at the whole load. It was missed twice, and [met in one quiet pair of runs](#the-collapse-was-the-feeds-repair) once the feed's repairs were mended. The gateway itself adds about 0.35 ms.

## The design

A second commit costs 1.1 ms from the site that leads the gateway's log, and 2.1 ms from the other.

| Option | Adds to the floor | Verdict |
|---|---|---|
| Two crossed logs | 1.1 ms | Not built. With the gateway's hop and a real sync it would miss the aim. A strategy's account would lie in two states, and each log would need its own spare login. |
| One log, and all emitters at its leader | 1.1 ms | Not built. Only one site would trade. |
| Two logs merged by time into one state | 2.1 ms | No gain: a site cannot apply the other's entry before its own earlier ones are committed. |
| Write first, log behind, and count answers after a loss | Nothing | Built. |

Counting had been turned down because a successor could not name the orders in flight, so one lost Reject stopped a whole login. But the next emitter can name them: they are in its outbox.
Once it declares that, the login opens at once, a late answer is booked with its intent's exact terms, and a count that stays short holds only the strategies with an intent in doubt.
Whatever is not plain still takes the second commit, so queues, throttles and refusals are as they were.

`counting.pml` came first. It holds in 5,484,096 states, and in 28,024,150 with a rising ceiling. Each of its ten broken rules is caught.

### What was wrong at first

- **Every intent up to the new grant was in doubt.** That is 60 to 90 ms after a site dies, so each busy strategy would have waited 3 s for the login. A committed ceiling on cause times cuts it to about 5 ms.
- **Pulses every 4 ms filled small disks** in two simulated seeds. They now come that often only while the other site is there, and a crowded disk gets its summary early.
- **New orders always went to the emitter's own login.** A strategy that had moved then had orders on two, and paid a round trip at each change. It now stays where its orders rest.
  That in turn kept a site from ever draining a login to hand it back, so it does not hold while the other site waits for one.
- **The gateway's own cancel can be passed by an early replace.** The venue refuses it, and the order would have counted as cancelled while it rested. It is now asked again.

### What it costs

Each site trades on its own login. Before, one site's loss held nobody and the other's held all; now either holds some of its own strategies.
A Reject that is lost together with its unlogged order needs `settle` for every intent in doubt, not just that one.

## The lab's method

These change what is measured, not the gateway.

- `protocol = "fix"` now takes its ticks by ITCH. FIX market data is `feed = "venue"`.
- The lab's ITCH feed fell 288 ms behind at the whole load, in frames of 1,400 bytes. It now sends jumbo frames every 250 µs from a core of its own.
- It was also about 3 ms late throughout, since the lab read the venue's clock and then waited for the gateway's status before it noted the time.
- The test venue sent about three ticks a message, and drew ticks and wrote replies under the lock that orders need.

## Runs

One run each, with a new seed, on 32 hardware threads. States were cut to at most 128 MB, the calm to 6 to 15 s and the peak to 6 to 16 s. Rows are in the order of time.

| Run | Family | Ticks, orders a second | p50, ms | p99, ms | Expired | Withheld, s |
|---|---|---|---|---|---|---|
| Direct | 25 | 2,000,000, 3,000 | never sent | | 17,638 | 495 |
| Direct with ITCH in small frames | 25 | the same | never sent | | 26,401 | 2.0 |
| Early writes, feed late; not judged | 26 | the same | 4.4 to 7.1 by second | 14 to 253 | | not read |
| Second commit, feed late | 25 | the same | no result in 90 s | | | 3.2 |
| Early writes, feed late | 25 | the same | 28 | 348 | 56 | 13.8 |
| Direct | 25 | the same | 3.48 | 6.7 | 0 | 0.9 |
| Early writes, FIX market data | 25 | 200,000, 300 | 7.19 | 13.9 | 0 | 0.2 |
| Early writes, feed late | 25 | 2,000,000, 30,000 | never sent | | 89,285 | 0.2 |
| Early writes, feed late | 26 | 2,000,000, 3,000 | never sent | | 22,363 | 9.7 |
| Early writes | 25 | the same | 205 | never sent | 9,590 | 7.0 |
| Direct | 25 | the same | 3.53 | 6.1 | 0 | 0.7 |
| Early writes, until a site's loss | 25 | 500,000, 3,000 | 3.87 | 7.3 | 0 | 0.3 |
| Early writes | 25 | 1,000,000, 3,000 | 4.16 | 9.4 | 0 | 0.3 |

Five more runs gave nothing: four met a race that had just been put into the test venue, and one ran out of time.
From the emitter to the venue's record, the last row took 0.91 ms and the direct path 0.57, of which 0.5 is the link. That includes QuickFIX/J.

### The two designs

58 strategies, 200,000 ticks and 3,000 orders a second. For the second commit, `EarlyWriter` was made to plan nothing and `Router` to take the first login. One run each.

| Design | Family | p50, ms | p99, ms | Emitter to venue, p50 | Withheld, s | Verdict |
|---|---|---|---|---|---|---|
| Second commit | 26 | 5.41 | 8.4 | 3.33 | 7.5 | Passed. Its partner ran out of time. |
| Second commit | 25 | 6.70 | 14.7 | 3.91 | 6.2 | Failed: 953 expired before the measured window. |
| Early writes | 25 | 5.05 | 13.9 | 0.88 | 2.7 | **Failed with nothing expired. The reason was not kept.** |
| Direct | 25 | 2.91 | 3.5 | 0.55 | 3.2 | Passed |

In the third run most orders left from the site that led their lane, which cost 1.2 ms. Why a lane had moved is not known.
This load opens at its full rate, and the gateway has no warm-up. A repeat of the third on a busy machine broke only P9, from its first intent on. That is the likely reason, but it is not shown.

### A site's loss

[Performance](../docs/performance.md#at-a-fix-venue) has the figures of the second run, in which the host withheld 7.5 s. In the first, 955 intents expired, and the login was back 39 ms after it was freed.
Of the 94 strategies that waited, about 72 had nothing unanswered at the loss, and later cancelled or replaced an order on the lost login. Such a change holds its queue, or P3 would break.
The other strategies of that site miss 150 ms. A fence and its `FENCED` each add a commit by way of the witness to the failover, but the time was not split up.

## Where the time goes

The direct path keeps 17 threads busy. Two handlers, two members of the gateway, the feed and the venue leave the standbys 10 shared cores in place of 14. Workers then paused for up to 180 ms in collections.
A handler was 85 to 94% busy at the whole load, so it also has no room for a burst. Which of the two starts the collapse is not known, and separate machines were not tried.

A third of a handler's decoding is the cache miss for an order's slot. Reading a packet's slots ahead gave 3.7 to 5.8 million messages a second against 4.3 to 4.8, on a busy machine. It was kept, with no gain shown.

The gateway's thread is about 60% busy at 3,000 orders a second, and makes about 36 MB of garbage a second at half of that. Its profile is flat: sockets and TLS take over a third, applying the log a quarter.
Its leader now gathers entries during a sync, which was not timed alone. With FIX market data, parsing and books take 40% of the thread, and a tick takes 4.4 ms to reach its lane's leader, since it is committed first.

## A second try at the whole load

`open.toml` with states cut to 128 MB, 6 to 8 s of calm and 8 to 10 s of peak, on family 25. Rows are in the order of time. The aim was missed again.

| Path | Handler busy | p50, ms | p99, ms | Expired | Withheld, s |
|---|---|---|---|---|---|
| FIX, with the handler's cache misses overlapped | 0.97 | 161 | never sent | 7,569 of 31,831 | 0.8 |
| Direct | | 3.55 | 13.9 | 0 | 0.3 |
| FIX, with all changes | 0.75 | 338 | never sent | 7,091 of 26,481 | 133 |
| Direct | | 3.34 | 15.0 | 0 | 56 |
| FIX, with all changes | 0.80 | 20.5 | 246 | 39 of 26,445 | 77 |
| Direct | | 11.7 | 68.6 | 0 | 83 |
| FIX, with all changes | | no result in 83 s | | | 52 |

The further changes are a flat array of best levels, a warm-up of the handler and of the lab's feed, 11 shared cores in place of 10, and three times the room for garbage at the gateway's log node. None was timed alone.
The lab's feed now also takes the time of the open from the wall clock, which the test venue shares.

The one quiet run with all changes was of `site-loss.toml`, with 3.1 s withheld. It passed. Outside the fault, p50 was 7.8 ms and p99 78, with the handler 0.76 busy. In all 1,230 intents expired.
None of the 193 held strategies with nothing unanswered was back in 150 ms, and their median was 2.3 s. That figure counts any wait over 40 ms, so the surviving site's overload is in it.

A profile of the first row's code put 58% of the handler's work in decoding, nearly half of that in reading ahead, and the rest in sockets and serving.
Taking the ticks from the simulated exchange was not built. It needs as many cores of their own as the handlers and their feed do, and a cluster with both an exchange and a gateway. No user's cluster could be set up so.

## The collapse was the feed's repair

**The guess that the machine was simply full was wrong.** A cluster of only 60 strategies collapsed in the same way on a busy machine. Its profile showed half of all packets being decoded from the queue behind a gap, and its handlers took each other's books every second or two.
The lab's sockets hold some tens of milliseconds of the peak, so one stall leaves a gap of 100,000 messages. Two faults then kept a handler behind for good:

- It had one request under way, and asked again at each answer for all the rest. The lab's server gave up to 16 packets for each, nearly all repeats, from the thread that feeds both sites.
- It learns from its twin which messages exist. So one that was only 1 ms late asked at every poll for what lay in its own sockets.

`Repairs` now keeps up to 64 requests for successive pieces under way. It asks once every living line has passed the gap, or after 1 ms without progress. The lab's server now gives one packet a request, as `FeedHandlerTest`'s does.

`open.toml` with states cut to 128 MB, 10 s of calm and 10 s of peak, on family 25, in the order of time. The new commit also has the ladders' flat pages. None of these changes was timed alone.

| Path | Handler busy | p50, ms | p99, ms | Emitter to venue, p50 | Expired | Withheld, s |
|---|---|---|---|---|---|---|
| FIX, before | 0.83 | never sent | never sent | 6.7 | 15,686 of 33,049 | 43.7 |
| FIX, after | 0.81 | 11.4 | 144 | 2.6 | 0 | 39.3 |
| Direct | | 3.64 | 8.7 | 0.58 | 0 | 6.5 |
| FIX, after | 0.62 | 4.74 | 15.8 | 1.27 | 0 | 2.0 |

Of the 1.1 ms between the last two, 0.7 lie between the emitter and the venue's record, and so does most of the tail. The gateway's thread is 0.6 busy with a flat profile.
The test venue needs 1.3 cores and has one of its own. An order passes two of its threads, and the lock that its market holds. Which of the two costs more was not measured.

### A site's loss at the whole load

One run of `site-loss.toml` on family 26, with states of at most 32 MB, was stopped before its verdict. Counted from North's last order, South's strategies traded again from 62 ms on.
North's did from 133 ms on, and 99 of the 200 within 150 ms. So that goal is still not met for all.
From the grant to `FENCED` took 62 ms, and about 45 for later grants. By reading, that is three commits by way of the witness: the fence, the living holder's `Mark`, and `FENCED` in the lane.
A holder at the emitter's own site might propose its `Mark` right behind the fence. That changes the takeover, so it needs the model first, and was not built.
