# A FIX venue for high rates

**The problem.** The lab's FIX venue ran on QuickFIX/J, wrote a line of JSON with its own system call for each decision, and
stamped a request after the engine had parsed and queued it. The target is 100,000 requests a second. That venue could not
show where the gateway stops, and its own delay counted as the gateway's.

## Options

| Option | Verdict |
|---|---|
| A second venue that accepts everything | Turned down. It would need its own matching, record and restart, and fault tests would run on the weaker one. |
| QuickFIX/J's `Message` in both engines | Not tried. It builds a sorted map of boxed fields for each message. |
| One venue over two engines | Chosen. `Inbound` reads fields in place and `Outbound` writes them as text. QuickFIX/J gets that text as one field's value, and still frames, numbers and stores it. |
| Storing each sent message for resends | Turned down on paper: about 45 MB a second of dirty pages, on the disk whose syncs are being measured. A slot of 28 bytes names the journal's entry, and a resend words the message again. |
| The journal as JSON | Replaced by a binary form, written once for each turn. A former `journal.jsonl` is converted at the start. |

The order of writes makes a kill safe: the journal, then the sequence numbers, then the socket.

## Numbers

`VenueBenchmark` on an idle machine of 32 cores (AMD EPYC), one run of 3 + 5 s for each row. One login has up to 100,000 orders
resting, and a quarter of the requests fill at once.

| Build | Offered a second | Answered | Round trip, p50 and p99 | Ticks left out |
|---|---|---|---|---|
| First: a fair lock, and one call of the matcher for each tick | 100,000, and 1M ticks | 99,994 | 0.8 and 66 ms | 2.5 million |
| | 200,000, and 1M ticks | 154,996 | a queue of 2 s | 7.5 million |
| Ticks handed over in runs, and cheaper text | 100,000, and 1M ticks | 99,998 | 0.11 and 4.2 ms | 0 |
| | 200,000, and 2M ticks | 196,043 | a queue of 0.5 s | 0 |

The two changes were not measured apart. Saturated, the reader spends 4.3 µs on a request. At 100,000 a second it spends
8.3 µs, since a turn of about five requests costs five system calls. The parallel collector in place of Shenandoah changed
neither figure, and made the p99 11 ms.

**The fair lock was the wrong guess.** It was inherited, to keep a late market from holding up orders. It did the opposite
twice. A busy reader let the market have one run of 512 ticks for each of its turns. On crowded cores the reader queued behind a
market thread that had no core. Now the market's thread draws runs without the lock, and whoever holds the lock applies them.

## Cores for the lab

Each row is from one or two runs of `open.toml` through FIX and ITCH, at 2 million ticks a second, which overloads the cluster.
The peak lasts 12 or 15 s.

| Plan | Feed messages over 1 ms late | Worst | Ticks that the venue left out |
|---|---|---|---|
| Four line threads pinned; the feed's writer and the venue's market on the shared cores | 71 to 80% | 3.3 s | 2.4 to 4.4 million |
| Two line threads, and a core each for the writer and the market | 70% | 1.5 s | 0 |
| The same, with no speculative compilation in the lab | 65% | 1.0 s | 28,860 |

On the shared cores, the workers' catching-up threads had 15 cores' worth of waiting, and the lab's threads got a third of
a core each. Two line threads are too few: South's fell behind while North's kept up. The lab now pins four line threads and
the venue's reader, and takes one further core for the writer and the market together. [The baseline](baseline-of-the-fix-path.md)
has the result.

## What still limits the lab

- Each venue draws the whole market to find its own ticks, at about 0.12 cores for each million a second with ITCH. So one
  venue's market thread is full near 8 million. The report then says that ticks were left out.
- The checker is one thread. It took 72 s for 1.9 million intents, after the run.
- The checker's allowances for P9 treat the logins of all venues as one pool.
