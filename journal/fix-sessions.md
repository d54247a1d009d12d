# FIX sessions: queues, late data, the clock, resends, the throttle and the calendar

## A queue that never drained

A change waited for its order's last answer, and the gateway's own rejection for all earlier answers, each with the strategy's whole queue behind it. At a round trip of 20 ms, 14 of 300 replaces expired.

| Option | Verdict |
|---|---|
| Drop a replace that a later one supersedes | It would be cancelled unsent with nothing at fault, which P9 forbids. |
| Always refer to the pending request, as FIX allows | Some venues refuse a change to a pending order, so ordinary traffic would be rejected. |
| Do that only once the queue has used a tenth of an age limit | Built. The worst case is a rejection where there would have been an expiry. |

After one rejection, every later request would refer to an ID that the venue does not have, so the chain drains first. The gateway's own rejections now wait beside the queue.
The model showed what that needs: a rejection must die with an earlier order (`M_REFUSAL_OUTLIVES`).

## Late market data

Reconnecting at the first late tick would ask for thousands of symbols again after each pause. So late ticks become a gap while the books are kept, and only a login that stays behind is given up.
The first version used one limit both ways. On an overloaded machine it crossed that seven times in 0.3 s, and told all quotes anew each time. It now comes back only below 100 ms.

## A slow way, or a slow venue

Any message used to show that a login lived, so a venue that sent but did not hear went unnoticed. Counting only answers left two faults: a way that was steadily 700 ms slow kept all orders,
and a venue that was slow to report spread them over the logins, where a strategy's requests wait for each other. The round trip of a TestRequest tells the two apart.

## The clock

A wall clock that was ahead at a start stayed in the log for good. Going by the venue alone fails with a calendar, which must know when to dial. So a reading counts once a second clock agrees.
The first version also took the lesser of two clocks that disagreed. The simulator then set both ahead by different amounts, so now only the venue decides between them.

## A ResendRequest on an open login

A GapFill over unanswered orders would be simplest. But a venue may have kept the messages beyond its gap and consume them, so those orders could not be called dead.
Writing them again under their own numbers is safe unless the venue has gone back. The model finds a duplicate if an answer may be unread (`M_RESEND_UNREAD`), and holds in 124,770 states with that rule.

## The throttle

The window is part of the replicated state, and room comes free only at a pulse, so that all queues take their turns together. With 160 orders a second against a limit of 60, on a busy machine, two faults showed.
A late commit bunched two windows into 107 messages in a second, so the holder counts too. And 33 to 42% of the numbers went to orders that expired before the write, so an intent that has waited now needs a margin.
That run was not repeated after the two changes.

## The calendar and the reset

Neither has an entry of its own. An open or close is the operator's entry, which is harmless twice. The claim of a login names the last reset, and the state counts from 1 if its numbers are older.
A site that cannot tell the day dials with the numbers that it has, learns the time from the Logon, and dials again.

## The loss of a site

One lab run, on a machine of 32 cores at a load of about 60: 40 strategies, 20,000 ticks and 1,000 orders a second, and South killed while it held the busy login. Every promise held, as the lab judges a FIX venue.
The median order took 60 ms in that run, so more strategies had a request under way than on a quiet machine, and the times are only a rough guide.

| | Aim | Measured |
|---|---|---|
| 19 strategies that went on at the second login | 150 ms after the kill | 162 to 166 ms |
| The login at the other site, after the venue freed it at 2.7 s | | 0.37 s |
| 12 strategies that waited for it | 1 s after it was freed | 0.7 to 1.5 s |

The other nine sent no new order in the 4 s that were left. 3,042 intents expired, which is about all of those 3 s, so even the first 19 cannot have gone on for long.
The likely cause is that a change to an order on the lost login holds up all that its strategy sends after it.

## The price

[The gateway's price](gateway-price.md) goes on from here.

A tenth of `open.toml` at the FIX test venue, 8 s calm and 10 s at 200,000 ticks a second, in turn on a quiet machine of 32 cores. All runs passed, with nothing expired.

| | `83a2ecc1` | `cfc51f8c` |
|---|---|---|
| Tick to order, p50, ms | 92.3, 23.0, 17.4 | 13.8, 17.8, 11.6 |
| p99 | 183, 91, 89 | **245, 232, 147** |
| Withheld by the host, s | 11.8, 0.6, 0.2 | 2.3, 0.1, 0.3 |

Ticks are now read in place, and the test venue writes them as text. Much else lies between the two commits, and neither change was timed alone. **The tail is worse, and the cause is not known.**
The gateway's thread was 57 to 75% busy, and has not been profiled.

The whole of `open.toml` is not carried. In one run, cut short before its check, the venue sent about 940,000 of the 2,000,000 ticks a second, that thread was 80% busy, and one login changed sites for being slow.
