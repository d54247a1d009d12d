# Changes that take long to make

**Problem (COPY).** Both twins stop at a change until it is made. [Plain copies](bugs/copy-stopped-both-twins.md) were already filled a page at a time behind the strategy's back. Three kinds were left:
a ring's new capacity, a map's, and a long `onUpgrade`. Each stopped both twins for a second or more at a few hundred megabytes, and the intents from that time expired.

**Decision.** Whatever follows from the old state *locally* is filled page by page, on first use or by the background sweep. `Fill` says so for any words, and a copy is one case of it. That mends rings and larger maps.
The old memory is frozen anyway, since the new one has taken over, so there are no writes to carry over. The words are those that the eager code gave, so there is no new rule, entry or format, and old logs replay as before.
A smaller map and `onUpgrade` are not local, and stay open.

## Why a larger map is local

A map has `S` slots, probes linearly, and a key with hash `u` in [0, 1) has its home at `floor(u S)`. Let the new map have `r S` slots, with `r >= 1`, let old slot `e` be empty, and let `c = floor((e + 1) r)`.

1. Since `e` is empty, no key has its home there, and at most `e - t` keys have theirs from any `t` up to `e`.
2. A key whose new home is from some `n` to before `c` has its old home from `floor(n / r)` to `e`. So there are at most `e - floor(n / r) < ((e + 1) r - n) / r < c + 1 - n` such keys, which is at most `c - n`.
3. They fit, so no key is pushed past `c`. The keys behind `e` have homes from `c` on.

Each run of old keys thus lands between two such cuts, and meets no other run. `GrownMap` finds the empty slots around a page and puts those keys into a sparse map with `LongMap`'s own code, in the old order.

With `r < 1` the last step of 2 fails. A long dense stretch anywhere can push keys any distance, and only a pass over the whole map shows that there is none.

## Figures

A map with 7 million keys and a full ring, in 900 MB of state. The strategy uses both at each of about 1,000 ticks a second, and sends an order every 20 ms. Real processes, one run each, under a load of 63 to 118 on 32 cores, with the higher load on the new code.
The times are thread time for the resize alone, three times each in one JVM. The hashes of both versions were equal.

| Change | Expired, `d0432f56` | Expired now | Stop, `d0432f56` | Stop now | Fill now |
|---|---|---|---|---|---|
| Map, 8 to 10 million | 73 | 0 | 1,133 to 1,166 ms | 49 ms cold, then under 1 | 2.0 to 2.7 s, 17 to 23 µs a page |
| Ring, 30 to 20 million | 157 | 0 | | | |
| Ring, to 40 million | 66 | 0 | 2,035 to 2,274 ms | 0.4 to 1.3 ms | 1.3 to 1.4 s, 17 µs a page |
| Map, smaller | 63 | 50 | 1,073 ms (once) | 1,320 ms (once), by the same code | |

**Cost.** A map's fill takes about twice the processor time of the eager copy, and the twins are not compared meanwhile. An `onUpgrade` that walks all of a map that has just grown pays that while both twins wait.

## Designs for the rest, none built

The manual promises that `onUpgrade` sees the state "as its former code left it", and that every later event goes to the new code. The first order after the change can then depend on the hook's last write, and the hook's first read on the last tick before it.
For such a hook, nothing can overlap it with trading unless one of those promises goes.

| Design | Covers | Why not |
|---|---|---|
| One twin trades on with the old code | Nothing | Its orders are not those of the twin that has changed, so the hashes differ. |
| Announce at one position, convert the state frozen there, switch at a later one, and carry the writes between over | Resizes, a smaller map included | The runtime cannot carry a write through user code. The manual's own example would lose the cents earned in between. For resizes it needs a write journal on the tick's path, an entry, and snapshots that hold a half-made change. |
| The same, but the new code replays the events in between | Nothing | It would make other orders than the old code has sent, and then get reports of orders that it never made. |
| Run the hook early, note all that it reads, and use the result if none of that has changed | A hook that fills new state from constants or a data set, or converts state that is at rest | Sound, with no change of format, and the best next step. But it falls back to the stop for state in use, and for a hook that reads the time, as one that sets a timer does. Those calls would have to be replayed apart from the rest. |
| Run the hook beside the new code, which waits only for pages that the hook will write | Nothing for sure | What it will write is unknown until it ends, and if it throws, the orders made meanwhile came from code that never took effect. |
| Drop the events that grew old during the stop | Nothing | No intent would expire, but only because the strategy does not trade. |
| A new API that converts one element or row at a time | Most conversions, as a `Fill` | Existing programs gain nothing. User code would run in the sweep, where it must not throw, since the change has taken effect by then. |
| Shrink a map by looking back a fixed number of slots | Almost every map | Keys that collide in a long run would be lost, and that is found only after the strategy has traded on the page. |
| Shrink it after a pass that only counts keys | Every map | The stop is shorter, but still grows with the map. |

**Wrong guess.** That a resize needs the design with two positions, because a rehash scatters keys. This map's hash keeps their order.

**Tests.** `ResizeTest` compares 800 random resizes word for word with the eager result, with colliding runs that wrap around and a sweep on another thread, and checks that the change itself writes none of the piece.
Its `smallerMapIsNotWaitedFor` and `ChangeScriptsTest.changeThatTakesLongToMakeCancelsNothing` are expected to fail.
