# Several venues, and answers that are late

## The problem

A new emitter's `FENCED` waited for every earlier answer. With reports 3 s late, its intents waited 2.96 s. With two venues, one that stalled would have blocked every takeover of a strategy that used it.
And the emitter cancelled any intent below the last that was taken, so an answer from one venue would have cancelled a hedge that waited for another.

## How a new emitter learns what is in flight

Only the last option was built.

| Option | Verdict |
|---|---|
| `LastTaken`, as the simulated exchange sends it | One number cannot say that 1 and 3 are in flight at one venue while 2 is yet to go to another. A replica that is behind still waits for `FENCED`. |
| The emitter sends all again, and the gateway drops repeats | The emitter would cancel as stale what the venue already has. |
| The list in the `FENCED` report | It would be replicated state and need a rule of replay, though only one emitter needs it, once. |
| `FENCED` at once, and the list on the emitter's link | Built. If the link is lost, so is the grant. |

The model first held without the rule that unanswered intents count as taken, because it had no void cancellations. With them, that mutant breaks the order.
With two venues it shows that a first leg must be cancelled if any of its later legs is overtaken.

In `late-reports-at-the-exchange` the worst wait fell to 0.047 s. Early writes then brought 3.13 s back, for a site's death: an intent in doubt needs the venue's answers. No intent expired in either run, at an age limit of 5 s.

## Symbols

| Option | Verdict |
|---|---|
| One list in the file's order | A symbol that is added to the first venue moves all of the second's. |
| Numbers in the order in which they were added | A restore needs the same numbers from the file alone. |
| 65,536 numbers for each venue | Built. Workers, lanes and the desk all find the venue from the number. |

Naming both listings `AAA@a` and `AAA@b` would rename a symbol under running strategies when a venue is added. So the first keeps its name.
That opened a hole: a restricted `AAA` could still be bought as `AAA@b`. A bare ticker on that list now covers each venue that has it.

## Market data

Emptying a lost venue's quotes with ticks needs no new entry, but leaves its last prices standing for the limits. A gap for all spoils the other venue's prices until each symbol's next tick.
So a gap names its venue.

## Queues

At one venue a queue goes back to its emitter after a second, where a halt can reach it. With two, that would end the epoch each second for as long as a hedge waited.
Such a queue now stays, lets its intents expire, and goes back when it could move.

On real processes (`tools.peer.venues`), a venue was added and then frozen through a halt and a site's death. The two venues took 2,598 requests for 2,631 intents, and both records matched.
The first attempt seemed to show that the sound venue stood still. It traded on, but a whole export ends where the frozen venue was last heard.

## A slow login

With South's way 700 ms slow, 648 of 5,301 intents expired in `takeover-slow-south`. There were two causes. A busy strategy always had a request unanswered, and so stayed.
And South took the login back twice, since its Logon followed its own disconnect down the slow way, while North's came too early. With both mended, and early writes added meanwhile, 97 expired, and 130 with North slow.
The fixes were not measured apart. Four earlier runs on starved cores had 471 to 4,656 expiries, many before the fault, and two of them failed.

Some expiries cannot be avoided: no order may pass those on the slow way, so a delay beyond the age limit costs what was decided meanwhile. The class that judges moves of lanes and emitters was not used,
because this choice is replicated state, and the fault lay in acting on it.

A market maker with orders on two logins waited at each change between them, and its new orders followed each change, so neither login drained. They now wait for the login of its newest order.
From 17 s on, `guest-north-alone` had 88 expiries before, and none after.
