# Auditing what strategies hear

## The problem

The audit judged orders and fills. Nothing outside the product compared a strategy's inputs with what was sent: equal hashes say only that
the twins and the replay agree, and all three read one log with one engine. Then came a partitioned feed, a feed handler, rationed ticks, signals and orders by hand.
Each can lose or repeat an input in the same way everywhere.

## Options

| Option | Verdict |
|---|---|
| Compare two strategies in different lanes | Not built. It misses what the feed handler or the engine loses for both. |
| Compare one count with `ticks_sent` at the close | Not built. It needs a strategy on every symbol, which undoes the partition that is to be tested. |
| Read strategies' log lines | Not built. A worker keeps 256, and loses them when it is killed. |
| One order for each input | Not built. The orders would be the load. |
| Write the market as a file, and let orders carry a count and a digest | Chosen |

The digest is a polynomial, so the checker gets that of any stretch from two prefixes. A tally's cause names its last tick, and its count then gives the first.
So one rule covers late deployments, new symbols, days and gaps: the first tick may move only after a command or a told gap. Writing a market takes 0.6 s of CPU.

## Planted breaches

Six faults were put into one build of the product, which then played `operated-4` and `surge-2`. Neither the lab's checker nor any older check of the audit noticed one.

| Fault | Caught as | Breaches in one run |
|---|---|---|
| The engine drops about one tick in 3,400 | `ticks` | 120 |
| Every tenth batch of signals forgets its key | `signals` | 248 |
| A manual key differs in each repeat | `by hand` | 59 |
| `flatten` sends one share too many | `flatten` | 862 |
| A held tick keeps an earlier price | `skipping` | 296 |
| Late quotes are not pulled | `late quotes` | 5 |

The unit tests plant the same breaches in records.

## Wrong guesses

- The lab's `slow` fault seemed a cheap overload. It slows the lane's own thread too, so with both sites slow nobody has a lease, and nobody can pull quotes. Surges use real work, and are too heavy for CI.
- A skipper was first required to know of every tick at each timer. Timers overtake held ticks by design, so the check became: right as far as it knows, and at most 4 s behind.
- At a FIX venue every tally failed. The gateway had opened its day 31 ms after the venue, and the checker counted from the wrong one.

## What the checks found

They found no lost or repeated input, and one tick with a wrong time. After both log nodes had restarted at a FIX venue, it bore that of an earlier message, and listings gave their age as 2 s when it was 14.
By reading, the gateway had told its time before its clock was set. One of two runs of `--fix --itch --operated 990125..990125` showed it.

The other wrong answers came from following the manual by hand, where two features meet:

- A feed with the wrong time zone lost every tick under a READY status, and one message from the future moved log time for good.
- Old quotes outlived a lost message or a new session.
- A script of 120 adjustments that was run twice was booked twice, since only 100 keys were kept.
- A change of lanes halted a strategy again that had been lifted by name. One that was cut off doubled its positions and the firm's exposure.
- A restricted ticker could still be bought at a second venue.

A story for guest workers found something else by chance: at a venue that reports 200 ms late, a strategy with orders on both logins went to and fro between them, and its replaces kept expiring.
