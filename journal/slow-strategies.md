# A slow strategy is found by sampling, and replays on a siding

Sidings have since given way to [turns on any core](replay-on-every-core.md).

## Problem

All strategies of a worker's lane shared one thread. In a lab run of 20 quick strategies and two that take 1 ms a tick (one
getting 300 ticks/s, the other 1,200), the thread could not keep up, and 7,253 of 7,409 intents were cancelled as stale. The
author of a strategy declares nothing, and often does not know.

## Finding it

| Option | Verdict |
|---|---|
| Time every callback | Not built. Two clock reads cost about as much as a quick delivery. |
| After a long record, time every delivery for a while | Not built. Each preemption would switch it on, so a noisy machine would pay all the time, and a strategy with few ticks could slip through the window. |
| Split the cohort in halves until the slow one is alone | Not built. It needs nothing from the engine, but takes six resubscriptions for 50 strategies, and the quick half waits each time. |
| Every 20 ms, time each replica's next two callbacks; go on while they are long | Built. It makes at most 200 clock reads a second for a quick replica, and gives placement its load figures too. |

The first plan kept the long record as a trigger beside the periodic sample. The sample alone turned out to do the job.

A callback's time beyond 50 µs is debt, which quick callbacks pay off. A callback counts for 1 ms at most and 4 ms of debt
makes a replica slow, so it takes at least five long callbacks close together. The first 500 callbacks are allowed 400 µs, for the
interpreter. The lab's `slow` fault burns its time outside the callbacks, and so sets nobody aside; nor does it slow a siding.

## Running it

| Option | Verdict |
|---|---|
| A cohort of its own on the same thread | Not built. One callback still holds up the others for 1 ms. |
| A thread of its own behind the main stream | Not built. One that never catches up would fill any buffer, and then stop the stream. |
| An agent of its own, with its own lease and exchange connection | Not built. Setting it aside would take a new grant, and a second owner for the snapshot files. |
| Its own stream, replayed in background jobs | Built. The agent keeps the emitter and the snapshots, and touches the replica only between jobs. |

A job applies one tick at a time, since a run of a hot symbol could last for seconds. It ends after 2 ms, or at the first
intent, outcome or checkpoint.

A lease used to carry one log time for the whole worker. Leaving the slow strategy out of the lease would mean that it is never
granted. Counting it as caught up would send its emitter home to a replica that is seconds behind. So the lease lists each such
strategy with its own time, and the leader judges it by that.

## Numbers

The run above, for 20 s with a snapshot every 3 s, on 8 cores shared with builds (load average 12 to 34), one run each:

| | Quick strategies | The one that keeps up | The one that cannot |
|---|---|---|---|
| One thread | nearly all cancelled | nearly all cancelled | nearly all cancelled |
| Sidings | p50 3.1 ms, p99 6.7 ms | p50 5.0 ms, p99 17 ms | cancelled once it is 500 ms behind |

Both were set aside at both sites within 40 ms of each other, and no quick one was. `scenarios/speed/slow-strategy.toml` does
the same at the reference load.

## What is left

- The record in which a strategy shows itself still runs to its end on the shared thread.
- A siding's first use opens a link, and the handshake runs on the lane's thread at both ends.
- A strategy that takes under 50 µs a callback stays where it is, however many ticks it gets. That is for placement.
