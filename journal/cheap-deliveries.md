# Cheap deliveries

**Problem.** One lane alone took 158 ns to deliver a tick, against 56 for the same logic written by hand with a hash, an undo log and a light line sum. With 500 thin strategies a lane, as in `headroom.toml`, it took 586.
The aim was 90 ns. **It is missed:** an emitter's delivery now costs about three quarters of what it did, which is about 120 ns on that scale. A standby's costs 0.7, and a thin standby's about half. No hash and no stored format changed.

## Method

`python3 -m tools.speed.lane` plays one lane of a mix on the real replay, with orders and checkpoints, and with no sockets or pool. Each build has a JVM with a worker's options, and the JVMs take turns on one core.
It prints the sum of all hashes at checkpoints. That sum was the same for every build in every run of an emitter.

The machine, an AMD EPYC of family 25, ran other builds and clusters throughout. So the old build took from 136 to 272 ns on the reference mix, and only ratios mean anything. Two copies of one build agreed within 1% in one run, but one build's ratio
moved by up to 5 points between runs. The mix `uneven` was used for no decision about deliveries.

| The ratio to `54e8b31e`, in the last run | An emitter | A standby | The old build's emitter in that run, ns |
|---|---|---|---|
| `open.toml`'s mix | 0.81 (0.76 to 0.80 in earlier runs) | 0.70 | 212 |
| `headroom.toml`'s | 0.92, and 0.80 in another | 0.53 | 785 |
| `next-size.toml`'s | 0.74 | 0.68 | 220 |
| `uneven` | 0.77 | 0.69 | 247 |

A standby's hashes differ from the old build's there, since the benchmark answers an intent when it is replayed, and so makes another log.

Taking turns with them, the hand-written bound took 78 ns, where the old build took 231 and the new one 185. So an emitter's delivery is still 2.4 times the bound.

**A whole cluster.** `headroom.toml`, cut to 5 s of calm and 10 s of the peak, on one machine of 32 threads, with nearly the last build. The old build was not run beside it; an earlier release let 1,589 intents expire in such a run.

| CPU seconds withheld | Expired | Emitters moved | p50, ms | p99 | Busy cores |
|---|---|---|---|---|---|
| 0.5 | 0 | 0 | 8.0 | 27 | 20.8 |
| 0.8 | 0 | 0 | 7.8 | 144 | 19.7 |
| 147 | 1,103 | 251 | 36.9 | | 18.3 |

So on a quiet host it now passes the checker, but misses its p99 of 20 ms. In the first row the slowest orders waited 12 ms on the way to the worker, 9 in replay and 7 on the way to the leader. In the second, a stall hit both the log and replay, and its cause is unknown.
The workers' pools took 2.6 to 3.6 cores. Handing thin turns to them moves each replica between caches, so calling them later is the next thing to try.

## Each change

Most rows are one run, so a gain under 5% is not proven.

| Change | Its own gain |
|---|---|
| A first version: a loop for each class, flat access forced inline, owed checks by a bitmap, prices without a branch on the kind, dealing from a list | 3% on the reference mix. See below for why. |
| The same, with windows as a few small methods that are called | 13 to 24% |
| Forcing the parts of those methods inline, and warming a window before `onStart` can | 8% more |
| One straight method between two ticks, and a dealing loop with no call in it | 0 to 5% more |
| Fetching the rows of a strategy with 64 symbols or more ahead | 10% on `next-size.toml`'s mix. With 40 symbols it cost 8%, and with 12 the sign changed from run to run. |
| Standbys gather entries until the next clock entry | 0.52 of the old build on the thin mix, where an emitter had 0.93 |
| Fetching a turn's objects from a list (`Footprint`) | 12% on the thin mix. It cost 3% on the reference mix, so only a lane of over 100 replicas does it. |
| A symbol's prices in one cache line, and a tick's undo log in one | 0 to 3%. Kept, since each removes an array or an object from a turn. |

The parts of the first row were not timed singly.

**A loop for each class.** `TickLoops` defines a hidden copy of `TickLoop` for each class of strategy, so each call has one target. Strategies whose statics force a class each share one copy, or thousands of loops would need compiling.

**Owed checks.** A small array is read millions of times between two orders. Its window checks each access until those checks have cost as much as one check of all its lines. It then stops, and owes that one check, which is made
before an intent is announced or read from the outbox, before a hash or a snapshot, before an operator gets gauges, notes or a dump, and before the memory is freed. So checking never costs more than twice what it did, however often a strategy trades.
A write keeps a wrong sum wrong, so a flipped word that was overwritten meanwhile is still found. Only a bit that flips, is read and flips back escapes. Large arrays, and all of the runtime's books, are checked at each access as before.
A prototype checked all small arrays at every order, which would have slowed a strategy that trades on most ticks. The bitmap of the first version cost six instructions a read.

**Gathering.** A standby's delay is measured at clock entries, and decides where a strategy emits. So a clock entry ends the gathering, and the wait does not count against the standby. The wait is twenty times the last round's work, and 5 ms at most.
A quiet lane therefore hardly waits. Replicas with costly entries do not gather: in the simulator it only shifted how a nearly overloaded standby took over.

## What failed, and wrong guesses

- **Forcing all access inline** gained nothing. The compiler also inlines a strategy's order code, since it has run a hundred times. With each access expanded there too, the budget for inlining ran out, and the loop's own accessors became calls.
- **The profile at the first compilation is final,** since workers allow no recompiling for a branch first taken. `Window.set` was compiled while `onStart` filled a model, with no transaction open, so its usual way was taken for cold.
- **I blamed the checks for null and for classes,** which that setting leaves in the code. Allowing the usual recompiling gained 9% over the second version, and 2% over the last. It was not taken, as it costs the first second of an open.
- **No gain from** uncompressed references (7% worse), unshifted ones, the usual or smaller limits on inlining, guesses of types, or inlining the method between two ticks.
- **The first list of a turn's objects made thin strategies 15% slower.** Reaching the list itself took four waits in a row, and nothing overlapped between replicas. Two loops over the whole batch, first for the lists and then for their objects, mended that.
- **Fetching a thin replica's rows of prices and state in the same list as its hints** should have saved three waits a turn. It was 15% slower in two JVMs, and 4% on `next-size.toml`'s mix. I did not find out why.
- **Profiling in the compiler's tier only** (`-XX:-ProfileInterpreter`), which helps log nodes, did not change what a worker compiles after the open.

## What limits it now

Memory on this machine is slower than its caches' sizes suggest, probably because the host maps it in small pages and other guests share the last cache:

| Lines read in random order | One after another, ns | Overlapped |
|---|---|---|
| 6,000, adjacent | 5 | 0.7 |
| 6,000, each in a page of its own | 24 | 4 |
| 24,000, each in a page of its own | 125 | 5 |
| 4,000,000 | 245 | 12 |

On the reference mix the cost is flat. The strategy's code takes 23%, its checked reads and hashed writes 17%, the wait for hinted words 13%, turns 11%, the step between ticks with its prices 10%, hints 9% and dealing 8%.
The hand-written bound notes no prices, keeps no books and has no API, and its line sum misses two flipped bits.

A thin emitter's turn has two or three ticks and reads some forty lines in many pages, so it still costs well over a microsecond. Only a layout with one block for each replica would change that, and the JVM places objects as it likes.

**Orders** were profiled and left. They are 16% of the mix `uneven`, and the profile is flat: booking reports takes 40% of that, the second run 21%, all line checks 20%, and the owed checks 7%. Only the look-up of the rules in force now skips its line check, which was not timed.

**The open.** The warm-up takes the new path: the loops, windows and dealing are compiled before the first tick. The scheduler is not, and the compiler spends the first 0.3 s on it. Warming it needs a made-up log node in the worker, which was not built.
