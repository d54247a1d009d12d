# Resting orders as records

**Problem.** A request cost the gateway's state 12 µs and 9 KB of garbage with a small book, and 22 to 32 µs with 500,000 orders resting. At that size the thread also stood still for 1.3 to 3.5 s now and then. `StateBenchmark` showed both, in memory and with a log node's JVM options. A halt of such a book had [dropped a login](summaries-of-a-large-book.md) for a cause that was not found.

**The cause of the stalls.** A resting order was about 30 objects: itself, its saved form, their strings and lists, and the nodes of four maps. The concurrent collector has one thread and no generations, so each cycle marks the whole book. Once a cycle takes longer than the garbage needs to fill the heap, the collector stops the node. A halt makes the most garbage. This is inferred: the stalls went away with the objects, and the collector's log of the earlier real run was not kept.

## Options

| Option | Verdict |
|---|---|
| Columns of primitives, and a flyweight in place of `LiveOrder` | Not built. It makes no garbage, but rewrites all code that reads reports, which must still replay version 4 exactly. |
| Records in large pages of bytes | Not built. Records change their length, so it needs an allocator. It would save the collector only the last object of 30. |
| **One array for each resting order, and an object while it is in use** | Chosen. The rules keep their plain fields. The record is also what a summary stores, so nothing is kept twice. |

The indexes hold slot numbers. `SortedKeys` keeps runs of 128 keys, which suits rising IDs and numbers. `NameIndex` keeps only a hash of each ID, in 256 parts that grow one at a time. A hit is checked against the order, since even a hash of 64 bits would collide about every other year at the aimed rate.

## Results

The machine was shared, and the same code took from 5.4 to 8.9 µs from one minute to the next. So only runs in turn are compared. The mix is 10% orders that fill at once, 40% replaces, and new orders and cancels for the rest, from 400 uneven strategies.

| | Before | After |
|---|---|---|
| Small book, µs a request, two runs in turn with the same encoding of reports | 8.7, 9.3 | 6.3, 6.1 |
| Its garbage, KB a request | 6.7 | 2.5 |
| 500,000 orders, µs a request (not in turn; the old encoding on both sides) | 22 to 32 | 12 to 13 |
| Its longest step of 50 requests, ms, after the first pass | 1,436 to 3,542 | 1.7 to 6.7 |
| Live heap of the benchmark, MB | 642 | 172 |
| Taking a summary, on the gateway's thread, ms | 4.4 | 2.3 to 5.0 in 20 |
| Encoding it; loading it, s | 4.5; 2.0 | 0.8 to 1.5; 1.2 to 1.6 |
| A halt of all: work in s; longest step in ms | 9.3; 1,672 | 4.3; 9.4 |

The halt's first step took 80 ms on both sides, because the benchmark loaded the lanes' codec there. The last row leaves that out. The changes were not timed one by one.

On real processes, on 11 shared cores, one halt of 500,000 orders took 22 s and dropped no login. Before it, the longest wait of an order in 14 s was 46 ms. The collector's longest pause was 11 ms, with threads waiting for cores.

## What limits it

The aim of 3 µs was missed. The least seen was 3.6 µs, with the JVM's default options in a quiet minute. The roofline is about 1 µs: some ten cache lines, and a report of 600 bytes to copy. The profile is flat, and no method has over 4% with a small book. Encoding the report takes a tenth of the time and 44% of the garbage. A large book adds cache misses in the sorted runs (a sixth of the time), and loading and storing the record (a fifth).

Keeping 1,024 or 65,536 orders as objects, in place of 8,192, made no difference that the noise let through.

## Staying equal to version 4

`BusyDay` makes a log with lost logins, halts, withdrawals and nonsense from the venues. Twelve such days at version 4 give the same checksum of all messages, reports and alarms as release 0.5.0, and a test pins two.

**That caught a wrong guess.** Leaving empty tracks out of the heap in `Router.advanceAll` seemed harmless, and changed four of twelve days. One step can empty another track of the same strategy while that lies in the heap, so the order of turns depends on the heap's layout.
