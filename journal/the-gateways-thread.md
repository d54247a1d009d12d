# The gateway's thread

One gateway carried 12,000 to 20,000 requests a second, and the aim was 50,000 at 15 µs each. This entry covers everything on that
thread but the replicated state. **The aim is missed:** see [the end](#where-it-stands).

## How it was measured

| Means | Used for | Weakness |
|---|---|---|
| `python3 -m tools.speed.gateway` | The rate that a whole cluster carries, on 32 threads | Few runs, mostly on a noisy host. On 11 cores the cluster itself is starved. |
| Two real members and a witness in one JVM, with sockets, TLS and disks, and stand-ins for workers, lanes and the venue. It was not kept. | Profiles, by async-profiler | No link delays, and 1.02 reports a request where the lab has about 1.75. Its machine was busy. |
| The warm-up's rush in a loop | The logic alone, and JVM options | Runs of one build differed by half, with the neighbours' use of the cache. |

**CPU time over the rate misleads below saturation.** The thread takes each packet as it comes, and batches only as far as it is behind. It was
0.63 busy at 3,000 a second, 0.87 at 20,000 and 0.99 at 39,000. The figure that counts is the greatest rate carried.

## The roofline

These are estimates for one site, and a request with 1.75 reports. Its entries take about 1,350 bytes, since each report carries both FIX messages for the audit trail.

| Part | µs |
|---|---|
| Word the request, parse the reports, and update a hash table | 2 |
| About 3 KB through TLS and the kernel: the forward, the copy, the lanes' stream and the venue's socket | 2 |
| Six system calls of 5 µs for each batch of 15, which gathers during one sync | 2 |
| **In all** | **6** |

## Where the time went

| Share of the thread, % | Before, 3,000 a second in the lab | After, 3,000 a second in one JVM | After, saturated in one JVM |
|---|---|---|---|
| The state | 28 | 8 | 36 |
| Encoding and decoding inputs | 14 | 2 | 9 |
| Reading and wording FIX | 8 | 4 | 17 |
| Most of the rest: system calls, wake-ups, TLS, the log, the intake | 50 | 86 | 38 |

At 3,000 a second the guess about packets was right. The thread makes 7,000 rounds a second, and a send that wakes its reader took a
fifth of all its time. An idle gateway on an open market makes 2,700 rounds, for pulses, heartbeats and pings, and is 0.18 busy.

## What was changed

No change was timed alone in a cluster. The gains are shares of a profile.

| Change | Gain |
|---|---|
| `Submit`, `Received` and `Details` have a `Layout`, with the bytes that reflection wrote. FIX is framed straight into bytes, a report's fields are looked up in a table, and no formatter or pattern runs. | With the next row, garbage fell from 23 to 12.5 KB a request. At 15,000 a second on three cores, the members kept up at 45 µs, where they had taken 11,500 at 54. |
| A lane gets ranges in place of other lanes' reports. | Half of the stream's bytes with two lanes, and more with more. |
| `Switchboard` polls only connections that have traffic. Logins and calendars are tended on news, and else once a millisecond. | 5% of an idle round with two logins. The old round grew with venues times logins. |
| An intent that grows too old in the intake goes back unlogged. | Overload no longer fills the log with refusals. |
| A round applies 128 entries, or a quarter of its backlog, and a batch ends at 48 KB. | Not shown. A fixed slice was turned down, since a flood of reports is read faster than that. |
| An emitter keeps a burst in its outbox. | [Below](#a-burst-on-one-link) |
| The warm-up trades more, and covers the links. | [Its entry](gateway-warm-up.md#too-short-for-the-optimizing-compiler) |

A faster reflective codec was turned down on paper: some 50 reflective calls a report would still cost three times a layout. The price of a
layout is a second description of the bytes. `InputLayoutsTest` builds its values by reflection, so it fails when a record gains a component.

## A burst on one link

With 200,000 cancels at once, other strategies of the same workers waited 1.1 to 1.3 s. A link is one queue. The gateway reads 256 KB of it in a round, which
is 2,600 intents, and each round also applies entries for 5 to 14 ms.

| Option | Verdict |
|---|---|
| Shorter rounds | Built first, and the figure above is with them. The wait grows with the state's cost. |
| A window of unanswered intents for each strategy | A hundred strategies still fill the link, and one window for all would let a dead venue hold up the others. |
| **Take an echo as proof that all before its ping was read** | Built, with no new message. About 2,048 intents may be unread, and each strategy may add 16 after each such echo. A scripted test shows the bound. It was not timed on real processes. |

## What gave nothing, or was not built

| Trial, on the rush in a loop | Least and median µs, with the stand-in venue |
|---|---|
| A node's options | 11.5, 14.1 |
| The usual inlining limits | 14.9, 22.6, since the compiler had not finished |
| Branches may be left out | 10.0, 14.4 |
| The serial collector with 8 MB, which stays in the cache | 9.3, 14.8 |
| A loop in place of the JDK's encoder for short texts | 2 to 6% less, within the noise. Taken out. |

- **Holding acceptances back,** to save syncs. A change waits for its order's last answer, so an acceptance can lie on the next order's way.
- **Applying a member's own inputs without decoding them** would save 2%. An input that its encoding altered would then make the sites diverge.
- **Sending an intent's batch on during the leader's sync.** On paper it saves up to half a sync, for more packets. A trial was written and never run.

The way itself has no spare hop. With the login at the emitter's site, either site writes 2 ms and one sync after it has the intent: the follower
already decides its own commits.

## Where it stands

`tools.speed.gateway` on 32 threads, with the state's new book from the second row on. Runs that lost minutes to the host are left out.

| Commit | Runs; withheld | At 3,000 a second | At 15,000 | Most taken, and µs each |
|---|---|---|---|---|
| `45586480`, the first change | 2; 0.3 s | p50 6.0 and 6.3 ms, p99 8.2 and 17.7 | p50 8.9 and 9.5 ms | 19,400, at 46 |
| `96fd7c67` | 3; 14 to 208 s | p50 6.0 to 9.2 ms | p50 12 to 19 ms | 21,500, at 40 to 53 |
| All but the last compiler option | 2; 3 and 10 s | | p50 8.2 and 9.1 ms | 21,700 and 23,200, at 38 to 43 |

The start of the work was not run with this command. Steps above 15,000 were late, or let intents expire.

I first suspected code that was not yet optimized. `perf` refuted that: 69 to 78% of the samples lay in optimized code, 6 to 13% in the kernel, and no method had over 3.5%.
**A request of the lab brings 2.2 reports,** since most of its orders fill, and so takes 3.2 entries. That is 12.5 µs an entry. The members in one JVM agree: at 2 entries a
request they carried 30,000 a second, and the venue took at most about 35,000, at 27 µs. The roofline is about 2 µs an entry.

The logic takes about 8 µs of an entry here, and 5 in the warm-up's loop, where it stays in the cache. So I believe that cache misses limit it: the state's tables, and 6 KB of
fresh garbage a request. No counter was read to show that. What is left to try:

- Keep a report's two FIX texts as bytes from the socket to the lane. They are now turned into strings and back twice.
- Fetch a batch's table slots before it is applied.
- Parse and word FIX on another thread, which is a sixth of the work.

Shards divide all of it, but at today's cost 100,000 requests a second would keep four threads at each site full.

**Under overload,** in one JVM and one run, no login dropped. Offered 60,000 a second, the venue took 26,000 to 30,000. Offered 100,000, it took 13,000 to 22,000, against an aim of
90% of the best. That load goes on cancelling orders that have expired, and each such cancel costs an entry and a refusal. Within 2 s of the end, nothing expired any more.
