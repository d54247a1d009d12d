# Judging by busy time and by cause

**Problem.** Bursts, syncs and collections each delay about 1% of the orders, so curing one hardly moves p99. And a thread that spins shows a whole core of CPU time, whatever it does.

| Way to measure busy time | Verdict |
|---|---|
| Wall time outside the spin | Not built. It counts the writer twice, since that preempts its lane. |
| Read the thread's CPU time at every look | Built first. The call took 9% of an emitter's core, which its other hardware thread could have used. |
| Read it when a wait begins and ends, and take off the last look | Kept. A thread now also yields only if a writer shares its core; that call took another 10%. Neither saving was timed as latency. |

Pauses come from the JVM's safepoint log, since the collectors' beans leave out the time to stop the threads. An order is blamed on the first kind of disturbance that overlapped it
**in any node**. That overstates collections and syncs, above all among orders that are only just slow.

## What they showed

At the start the reference load kept 19.1 cores busy on an EPYC of family 25, in the one quiet run of three. `bench floor` gave a p99 of 2.72, 2.62 and 5.15 ms there.

A profile of a leader on family 26, before batches were clocked, split its links' cost as follows.

| Part | Share of the thread |
|---|---|
| The kernel's sends, receives and polls | about 31% |
| BoringSSL | about 6% |
| Netty's Java | about 5% |
| Waking the writer | 3% |

**Wrong guess.** I had planned to bypass Netty's pipeline after the handshake. That could save 5% at most, so it was not built. The cost is the kernel's, for each frame,
and only fewer frames cut it. The four writers still take 0.8 to 0.9 cores, nearly half of it in switching threads. Asynchronous writes from the lane's own thread would end that, and were not tried.

## The lab's exchange

A second thread now makes a busy generated market's ticks ahead (`TickMaker`). **This is a change of the lab, not of the product.** That thread takes 0.18 cores on family 25.
The exchange's own thread was 0.60 and 0.64 busy with it, and 0.64 and 0.71 without, so the gain is small. Sending to four subscribers is most of its work. Its effect on tick to order was not isolated.
The exchange still pauses for 1.0 to 1.6 ms every 4 s to collect.
