# Judging a FIX run as strictly as its promises

[A review](changed-tests.md) found five of the audit's FIX checks weaker than their promises. They had one root. The promises are about when a message is written and on which login,
and the venue's record has only when it was read. So each check excused whatever a fault might have done.

| Evidence of a write | Why, or why not |
|---|---|
| SendingTime | The gateway writes it, so a wrong gateway would excuse itself. |
| The kernel's timestamps, by a packet capture | Exact, but it needs privileges that CI and users may lack. |
| The lab's shaper notes each read | Chosen. It lies before every fault, and sees what the venue never reads. |

The shaper can wait for a core too. So it gives two times, the start of its previous round and the read, and a check takes the one that favours the gateway. On an idle machine they were 0.4 to 1.3 ms apart.
A run that measures speed is not tapped. The lab's own checker keeps its allowances, and an audited run must pass both.

| It excused | Now | Planted breach |
|---|---|---|
| Every strategy for 5 s, beside a slow holder too | The login is timed. Only a strategy that had a request there waits, until the login is back. | A Logon after 5.1 s; an expiry of a strategy that was not caught |
| Any order that a paused venue read on waking | Nothing. A heartbeat counts for F4 too. | A write 200 ms late, and a heartbeat after 3.1 s, during the pause |
| The pause's length | Nothing. A gateway that wakes may finish one write. | A second stale write |
| The venue's waits for a core | Nothing | A late write beside a starved venue |
| Any part of the fills in a listing, and the venue's report delay | One moment of each login, within the stated age | A lost fill, a doubled one, and books 4 s old |

A grant is now dated by the first sign that its lane was past it. F5 keeps the 100 ms that P7 has, since the gateway can wait for a core between its check and its write.
A fault of the venue itself still excuses every strategy for 7 s.

## What the runs found

The machine's load was between 5 and 150 on 32 cores. No run lost, repeated or reordered an order, passed a group's limit, or gave a reader of the stream a wrong fill.

| Run | Broke | What happened |
|---|---|---|
| `takeover-mute-south` | P9 | With only the way to the venue cut, the status said `trading` for 2.2 s, and the alert came after 2.7 s. |
| `takeover-slow-south` | P9 | The busy login's link was steadily 700 ms late, so it never counted as silent. 1,556 orders arrived past their limit, and none used the healthy login. |
| FIX `late-reports-at-the-exchange` | T6, T2, P9 | Books that were 3 s old had an age of 0.15 s. The old check had excused exactly this. |
| FIX `random-960202` | T6 | An age fell from 2.3 s to 0.9 s when the last log node died. |
| Any with `--surprises` | T7 | The export of fills left busts out. |
| FIX `operated-960304` | P9 | Under overload, all of one strategy's intents expired for 5.8 s, while it was shown as `trading`. |
| FIX `grouped-5` | T6 | A worker that was rebuilding two strategies from their deployment listed them as flat, with no gap and an age of 0.6 s. |
| A throttle of 60 at QuickFIX's `executor`, by hand | F8 | One second had 107 messages, by their own SendingTime. |

The throttle's bursts, and the breaches of T2 and P9 beside late reports, were still there at the last run. The others were fixed, and each scenario but `grouped-5` then passed once.

Five runs failed P7, P9 or the time to resume while their processes waited for a core for about half the time or more: `random-2006`, `random-2033`, and at a FIX venue `grouped-6` and `grouped-5` twice.
No limit was changed for them.

## New checks that were wrong at first

Their author corrected each after its first run, and before it was committed.

- The verdict at the `executor` allowed no rejection, but that engine refuses every cancel. A rejected new order is still a breach.
- The FIX test venue records a correction as one net row, and the stream has a bust and a fill. The two are now added, and a missing or repeated half is still caught.

The test venues match no two orders, so the check of self-trades looks for a purchase that rests at or above a resting sale. In two runs from before the prevention, it found 101 and 652.
