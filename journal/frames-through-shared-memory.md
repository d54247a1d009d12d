# Frames through shared memory, and fewer for standbys

**Problem.** At the reference load a follower's lane sent 14,900 frames a second and a leader's 8,800, most of them to workers. A send cost the follower 20 µs and the leader 32, against 12 for bare TCP. An order waited for up to four such sends.

## Where a send's time goes

`LinkBenchmark`, 4 KB every 300 µs, on cores of its own in a busy machine. One run.

| Way | p50, µs |
|---|---|
| Bare TCP, in C, with 6 KB | 13 |
| TLS, to a reader that spins | 17 |
| TLS, to a reader that sleeps | 34 |
| The ring | 1.8 |

**Wrong guess.** I expected Netty to hold the leader's extra 20 µs. Netty and TLS add about 5. The rest is waking the reader, and a leader's readers are standbys, which sleep. So standbys need fewer frames, and emitters a cheaper way. A profile of a lightly loaded lane was flat, with no method of ours above 0.6%, and Netty's path was left alone.

## The ring

| Design | Verdict |
|---|---|
| A ring for the worker's stream alone, as first prototyped | Not kept. It needs its own handling of a dead peer, a full ring and a sleeping reader, and a new link in the simulator. |
| TLS records in the ring, beneath Netty | Not built. It keeps the encryption, and with it about a third of the cost. |
| **A short cut inside `TlsLink`** | Chosen. The socket takes every frame that the ring does not, so the link's behaviour is unchanged, and the simulator's link still stands for it. |

The writer uses the ring only while the reader spins, has room, and has taken all that went by the socket. The socket's close or silence still ends the link. The memory is a `memfd`, named in the TLS greeting, so a crash leaves no file. Its frames are not encrypted, and only a process that may inspect the listener's memory can open it.

It is offered only by a thread with a core of its own, within a site, and where no proxy lies between. Otherwise a trial on one machine would pass the delays and cuts between its sites by. A firewall rule on loopback does not stop a ring until the link's 10 s of silence end it.

## Standbys

A standby had a frame each millisecond. A fixed 4 ms would make it seem up to 4 ms slower than its twin, since workers time their replicas by clock entries. So a standby gets a frame **at** each clock entry, about every 5 ms, and its grant at once. Before, a grant could wait for the next millisecond's turn.

## Each change's gain

`open.toml`, with 31 s of the peak on 32 cores. The variant changed each second, so each had 5 s. Times are in µs, and stages are means of the quickest 90%. Of three runs, these are the two in which the host withheld 4.5 and 73 CPU seconds. The third lost 424.

| Variant | p50 | Median of the seconds' p99 | The sync | To the worker |
|---|---|---|---|---|
| As it was | 3,348; 3,381 | 4,540; 4,624 | 445; 469 | 126; 130 |
| The ring | 3,141; 3,331 | 4,427; 4,745 | 375; 490 | 53; 70 |
| The ring, and standbys by the clock | 3,148; 3,194 | 4,665; 4,370 | 386; 415 | 54; 56 |

Together they take about 0.2 ms off the median, and nothing that these runs can show off p99. The sync gains too, probably because its writer shares the lane's core. **The CPU that each saves was not measured in a cluster.** On paper the ring saves a follower 0.2 cores, and the larger frames save a leader 0.1.
