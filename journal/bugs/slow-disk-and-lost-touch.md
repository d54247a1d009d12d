# A slow log disk, and a witness that lost touch

Two losses of intents on separate machines had no proven cause, and their records are gone. Each was tried again on one machine, and in the simulator with four strategies and two or three seeds.

## A log disk at 100 operations a second let 4,320 intents expire

On real processes, with 40 strategies and 1,000,000 ticks a second, North's syncs took 10 ms longer for 25 s. None of 103,999 intents expired, and the longest waited 148 ms.

While a site's disk is slow, commits go by the witness, which must then take every tick. The simulator loses intents only if it cannot:

| North's syncs take longer by | The witness's links are unlimited | They carry 40 KB/s, less than the ticks need |
|---|---|---|
| 200 ms, for 3 s | None expired | 154 and 174 expired |
| 1 s, for 3 s | None expired | 143 and 199 expired |

That takes two sick parts, and fits what is known of the first run. Its witness had 2 cores, which later runs nearly filled, and the loss never came back once ticks were packed for the witness.

The three cases of the sweep that waited 274 to 413 ms let nothing expire, and were not run again on real processes.

## With South down, North and the witness lost touch for 1.9 s

In that run both lanes stopped together, both nodes answered throughout, and the status showed `LinkDown`. With South down in the simulator, only a silent link looks like that:

| Fault, for 1.9 s | The witness answers | Alert |
|---|---|---|
| The link between North and the witness is silent | Yes | `LinkDown` |
| The witness is paused | No | `NodeUnreachable` |
| The disk of either stalls | Yes | `DiskStalled` |

The cluster does not make a short silence long. After cuts of 0.1 to 1.9 s, orders stopped for at most 49 ms more than the cut lasted, and a reset cost 52 ms. So the network between the two machines was silent for about that long.
With South down too there was no majority, and nothing may be sent then.

On one machine, South lost power three times in 60 s, and the exchange never went more than 192 ms without an order.
