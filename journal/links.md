# One thread for an agent and its sockets

## The problem

A tick crosses four links before its order reaches the exchange, and the whole budget above the floor is a few hundred
microseconds. Links carry up to 100 MB/s with TLS, and the path should make no garbage for each tick.

## The choice

Each agent's thread drives Netty's `ManualIoEventLoop` itself: read the sockets, finish jobs, poll the agent, flush. A separate
I/O thread was not built. It would add two wake-ups to every hop, and the round trips below show what one wake-up costs.

Frames of a round are packed into 32 KiB buffers, so many small frames share one TLS record and one system call. A link is read
at most twice a round, 128 KiB at a time, so a flood on one link cannot keep the agent from its timers. Certificates are checked
on another thread.

## Options measured

`LinkBenchmark`, two hosts in one JVM on loopback, JDK 17, 32 virtual cores with a load average of 13 to 19 from other work. One run each.

| | Round trip p50 / p99, µs | 100-byte frames, MB/s | 16 KiB frames, MB/s | Garbage: a flush and read / a 16 KiB frame, bytes | Timer late p50 / p99, µs |
|---|---|---|---|---|---|
| epoll, BoringSSL (chosen) | 101 / 235 | 917 | 1,412 | 160 / 215 | 81 / 147 |
| the same, spinning | 22 / 47 | 1,184 | 2,296 | 160 / 220 | 0 / 1 |
| epoll, the JDK's TLS | 27 / 187 | 694 | 836 | 3,052 / 5,005 | 84 / 134 |
| the JDK's selector, BoringSSL | 26 / 183 | 880 | 1,402 | 157 / 216 | 908 / 1,503 |

- The JDK's TLS is fast enough, but makes about 20 times the garbage. That decided for BoringSSL.
- The JDK's selector waits in whole milliseconds. The feed and the leases run on timers, so that decided for epoll.
- The blocking medians of 26, 27 and 101 µs do not rank the options: the two changes have nothing in common, and the p99s are
  close. Where the kernel put the two threads is the likely cause. It was not isolated.
- The path is not free of garbage. Netty makes about 160 bytes for each flush and read, however many frames they carry: 1.5 bytes
  a frame when 100-byte frames stream.

## Details that took thought

- **Silence is judged as of the start of the round**, before the sockets were read. With the present time, a process that was
  stopped between reading and judging would close every link on waking.
- **An agent that looked at its backlog is polled again after the flush.** The flush at the end of a round can empty the queue
  with no socket event to follow, and a sender that waits for room would sleep until its next timer.
- **The first version closed a socket the moment a link failed.** The test with another cluster's certificate showed that only the
  dialer raised an alarm: the socket was gone before TLS had sent its alert. Sockets now close after the round's reading.
