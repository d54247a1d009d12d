# The feed handler

## The problem

FIX market data goes through the gateway's log, so each tick costs a commit: at 200,000 ticks a second the median order took 27 to 41 ms ([cost of the fixes](cost-of-the-fixes.md)).
An exchange's own feed needs no commit if both sites make the same numbered ticks from it. They must, since a new leader goes on from the log's cursor, and a batch only names its ticks to the other site.

## Numbering ticks

All of these were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A multiple of the message's number | About one message in six gives a tick, and a run needs consecutive numbers. |
| A count that jumps to eight times the message's number every ten seconds | It exists so that a restarted handler can join. But that handler needs its twin's books anyway, and the count can come with them. A new session would also send the numbers back. |
| **A count that leaps to the next message's time, over 32 ns,** at a session's start and after a loss | |

Time rises across sessions and days, so one rule covers all three. The price is that a gap's width means nothing, so a loss is told as a `Skip` and a gap of one.

The number of the last leap is a handler's *lineage*. Twins tell each other theirs every 5 ms. If they differ for 40 tellings, the later one wins, because a lane's cursor cannot go back.
If the loser has the older books, it leaps past the winner instead, which then takes those books. So a site that lost messages in a split does not spoil the other's books.

## Days

ITCH's system events could open and close the day, but a lane needs ticks and reports in the same numbered days, and the gateway owns those. So the handler asks the venue's endpoint for each day's `Hours`,
and cuts its ticks by their times. The open and the close have fixed numbers. A site that hears of the close late may serve a few more ticks than the other, which is harmless, since the log says what happened.
A quiet feed's time is the venue's less 50 ms, and not the wall clock's, which only picks the date.

## After a loss

Keeping the books would show an order whose delete was lost as the best price all day, perhaps crossed. Emptying them shows only orders that exist. They are emptied, halts are kept, and an alert stays up.

## Depth and status

| Option | Verdict |
|---|---|
| New constants of `TickKind` | No. Strategies size tables by it, so old logs would get other hashes, and old code would take a level for a quote. |
| Hand the strategy every change of a level | No. Each author would write a book, and one that starts at noon would never learn the levels that stand. |
| A snapshot for each new reader | No. Ticks must follow from the messages alone, or the sites number them differently. |
| **The ten best levels as ticks of their own kinds, repeated in turns that the messages' times set** | The runtime keeps the book, and calls back only on a change, so repeats cost a strategy nothing. |

The repeats are 12 ticks a second for a symbol with depth, and one every 2 s for any other. Depth is a setting of the feed, since both sites must make the same ticks whoever is deployed.
Replicas that did not ask still get those ticks, and pass over them with one comparison. Filtering by kind at the leader was not built.

## Nassau

The plan was to take the framing from Nassau. Its client owns a `DatagramChannel`, which the fakes cannot replace. It also checks no session and drops what lies beyond a gap, and its constants are private to its package.
So `MoldPacket` reads the 20-byte header, and Nassau is the independent peer: the lab and `NassauTest` publish with its servers.

## What failed

- **A lane starved once both handlers had forgotten a leap.** Four of the first 400 seeds showed it: handlers gave up a gap, restarted, and then got the whole session, which put their numbers below the lane's cursor.
  A lane that stays ahead of a healthy handler for 0.5 s now makes it leap. 1,200 seeds then held.
- **Each gap had its own second of patience.** On real processes, with no re-request server, one site dead and every seventh packet lost, the other fell 30 s behind in 35 s. The seeds missed it because they all end by
  restoring the server. All known gaps are now given up together.
- **The twin was asked again at every answer of the re-request server.** After a pause of 3 s at 60,000 ticks a second, its answers overflowed the link's 64 MiB. One request is now under way at a time.
- **Times were never compared with a clock.** On real processes a wrong `zone` dropped every tick as before the open, with the status READY. One message stamped 3 h ahead moved log time there for good.
  Both are now judged by the venue's clock. A handler that replays the session later may believe such a stamp, and so give later ticks other times and turns than its twin did. That is left open.
- **Emptied books left their quotes standing,** so a strategy saw a crossed market that never was. Each leap now begins with every symbol's quotes.
- The seeded test first demanded the same last tick at both sites. It now compares up to the close, for the reason under Days.
- The benchmark first showed 100 million messages a second and no ticks: it had named no session.

## Speed

[A later entry](feed-speed.md) has the present design, and [another](feed-recovery.md) its snapshots.

`FeedBenchmark` times one thread from packets of both lines to encoded runs of ticks, without sockets or TLS. It plays 20 million generated messages, from a new seed each run, under the nodes' options for traps and inlining.
The two versions ran alternately on an idle AMD EPYC, three runs each with three rounds a run. The host withheld 0.02 to 1.84 s a run. Figures are million messages a second: the median, and the range.

| | 500 symbols, up to 100,000 orders | 8,000 symbols, up to 2,000,000 orders |
|---|---|---|
| As it is | 5.76 (4.88 to 6.20) | 3.33 (2.85 to 4.39) |
| Leaving a book's top alone unless its best level moved | 4.72 (4.36 to 6.58) | 2.76 (2.71 to 3.15) |

The guess was that the top's two cache lines cost much. Skipping them was slower, so that change was reverted.
The goal of 5 million is met for 500 symbols, and missed for a whole market. The cost of the sockets has not been measured.

### Overlapping the cache misses

A profile at 8,000 symbols was spread over orders, ladders and the table of symbols, each waiting for memory in turn. All three are now read ahead for 64 messages, in bare loops.

| Million messages a second, 8,000 symbols | Busy machine | Idle machine |
|---|---|---|
| Before | 2.0 to 2.5 | 3.33, above |
| Reading ahead, and one walk and one copy of a packet | 3.0 to 4.1 | 3.9 to 4.1 |
| Also the best levels in one array | | 3.3 to 3.9 |

The idle figures are from three different hosts, and the last host was crowded just before and after. So the array's effect here is not known, and it may be a loss.
It was kept because the handler in a running cluster went from 0.97 busy to between 0.75 and 0.80 ([the runs](gateway-price.md#a-second-try-at-the-whole-load)). The goal of 5 million is still missed.

A third of what was left lay in the ladders, so their deferred changes moved into flat pages, and a full batch now reads its ladder ahead. The search fell from 9% of a profile to 2%, but the misses only moved.
On one idle machine of family 25, three rounds gave 3.95 to 4.08 million before and 3.92 to 4.14 after. With no gain, it was taken out again. Its commit is `761eaf7a`.
