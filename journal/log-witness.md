# The witness is fed only when it is needed

**Problem.** Two lanes at 60 MB/s fill the witness's 1 Gbit/s. While both sites are up, all of it is thrown away: a batch
is durable at both sites after 2 ms, before it has covered the 5 ms to the witness.

**Options.** Send everything and let the witness drop it, or send nothing until the other site is more than a tenth of
the failure timeout behind, and then let the witness skip to the floor.

Both were run on real sockets, TLS and disk: one lane, three members in one JVM on loopback, 10,000 batches of 6,000
bytes a second, two runs each of two 4 s windows. The time is from append to commit at the follower. The 32-core machine
was overloaded by other work (load average 23 to 57), so the figures show a direction and no more.

| Witness | p50, ms | p99, ms |
|---|---|---|
| Always fed | 1.6, 1.6, 6.6, 6.7 | 15.9, 15.0, 30.1, 26.4 |
| Fed when needed | 1.5, 1.6, 1.4, 1.7 | 6.7, 7.3, 7.4, 7.8 |

**Choice.** Fed when needed. It removes a third of the log's disk writes and half of the leader's sending. When the
leader dies, the witness rarely has anything that the survivor lacks, so there is no pull before the election.

**Price.** When the follower's site goes silent, commits pause for 21 ms (median of 200 seeds in simulated time), of
which 10 ms is the wait before feeding starts. The witness's append path is also cold in its JVM at that moment; that
cost has not been measured.

**The floor needs an entry of the leader's term.** A site that holds only older entries can be outranked by a stale log
that lacks them. That log could pull from neither the site nor a witness that had dropped them.
