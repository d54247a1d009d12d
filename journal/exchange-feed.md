# A feed that keeps no history

## Problem

The feed must run at 4,000,000 ticks/s, serve a subscriber 60 s behind, and continue after a restart
with the same numbers and content. By arithmetic, 60 s at that rate is 3.8 GB of ticks.

## Options

| Option | Cost | Tried |
|---|---|---|
| A ring of sent ticks | 3.8 GB, lost in a restart | no |
| A sequential walk with checkpoints | a price table for each checkpoint and each reader; a restart regenerates from the open | no |
| Each tick a function of its number | some arithmetic for each reader that is not live | built |

The last needs a random walk that can be read at any time. Midpoint displacement gives one: 14 levels
of triangular bumps, one multiplication each for the height. A test checks that a move over 16 s is
about four times one over 1 s. Restart, rewind and an endless feed then need no code of their own, and
a heartbeat's count is true by construction, since "published" only means "due".

## Measurements

A scratch client over loopback TLS: two live subscribers, 8,000 symbols, 3x bursts, on a 32-core AMD
EPYC virtual machine with a load average of 10 to 18 from other work. Each figure is one run. Age is
that of a frame's oldest tick on arrival, over 5 s.

| Version | Ticks/s | Orders/s | Age p50 | Age p99 | Exchange thread |
|---|---|---|---|---|---|
| first | 4,000,000 | 30,000 | 0.2 ms to 683 ms | 5 ms to 808 ms | 96-99% |
| first, with a third reader 15 s behind | 4,000,000 | 30,000 | 2.4 s and growing | 3.0 s | 99% |
| now | 4,000,000 | 30,000 | 0.22 ms | 1.7 ms | 93% |
| now, with a third reader 10 s behind | 4,000,000 | 30,000 | 0.41 ms | 4.3 ms | 100% |
| now | 6,000,000 | 3,000 | 0.23 ms | 6.1 ms | 93% |
| now | 2,000,000 | 3,000 | 0.23 ms | 2.9 ms | 70% |
| now | 50,000 | 300 | 0.19 ms | 0.5 ms | 50% |

The late reader caught up with 66,000,000 ticks in 6.5 s.

## What failed, and wrong guesses

- The first version gave each cursor 1,024 ticks a poll and followed a pointer into the book for every
  tick. Once behind, cursors no longer shared an encoding, and it stayed behind. Now a cursor gets 4,000,
  and one comparison with a table of best prices dismisses most ticks. Both changed at once, so their
  shares of the gain are not known.
- The guess for making a tick was 15 ns. It is 30. Sharing one draw between a bid and its ask, and
  removing branches, changed nothing measurable.
- The guess that ticks would dominate the CPU was wrong too. At 50,000 ticks/s the thread is still half
  busy: what costs is waking and writing to two sockets every 100 µs. A longer interval would cut
  that, and add half of itself to every tick-to-order figure.
- A cold JVM that opens straight into 4,000,000 ticks/s runs up to 270 ms behind at first.
