# Leases leave the log, and follow the round trip

## Problem

A lease lasted 45 ms from its asking, whatever the log did. Once a commit took longer, no lease was ever valid, while the leader
still heard renewals and so moved nothing (E1, E6). Each renewal was also an entry that listed its worker's strategies: 1.7 MB/s
for an idle lane of 2,000 (E9). `sim --seeds 2 --slow`, written first, showed the size of it: 313 of 504 cases held.

The tests had missed it because the simulator drew healthy delays of at most *T*/25, and judged progress only after its faults ended.

## Options

Only the last was built. The others were weighed on paper.

| Design | For | Against |
|---|---|---|
| Smaller entries, one a site | Least change | The log still grows with the workers, and gathering adds up to a renewal's interval |
| The log's clock as the lease: send only while the newest committed entry is younger than *L* on the exchange's clock | No renewals at all | The successor must wait *L* after its grant, so a failover is detection plus *L*, not the greater of them. P5 would rest on the exchange's clock |
| Log the grant before the lease ends, and hold only the fence | Overlaps a commit | A logged grant revokes, so the silence that causes a false failover is just as short as with a shorter lease |
| **Confirm off the log, behind the next commit** | No entries. The commit that the ticks need anyway proves the leader | The next leader cannot read the lengths, so their limit must be logged |

The confirmation names the leader's term and next position. That also removed the old rule that a holder which ignores a recall is
refused all renewals: every lease after a recall arrives behind it, so one strategy can be taken without stopping the others.

A long lease delays the takeover. So a worker is not lengthened far beyond its twin while that could do better, and is lengthened
at once, for a round trip of 250 ms, when its twin is silent and commits stall. Without that guess the first fence after a site's
loss waited 60 ms for a lease, with a witness 150 ms away.

## The second commit of a takeover

After the grant, the holder waited for `Fenced` to be committed, only to learn what the exchange had taken. Orders are taken in
order, so one number says enough, and the venue now sends it in answer to the fence. That gave more than overlapping would have, and
it costs no tolerance of silence. It also means that slow acknowledgements no longer hold up a takeover.

Longest wait in the simulator, on the reference links, over seeds 2 to 5 (the last column: seeds 2 and 3):

| Outage | Lease 50 ms, two commits | Lease 40 ms, one commit | With the log's quicker election too |
|---|---|---|---|
| A worker dies | 47 to 57 ms | 34 to 44 | |
| A site dies | 68 to 74 | 66 to 73 | 56 to 61 |
| A handover | 4 to 11 | 4 to 9 | |
| A site dies, witness 150 ms away | 42 to 54 intents expired | 22 to 28 expired | none expired; 474 to 480 ms |

In the traces of the last column that were read, the lane that lost its emitters sent again after 45 to 47 ms. The rest is the other lane's election.

On real processes, with 40 strategies and 20,000 ticks a second, on 32 cores with a load average near 40, one run each gave 62 ms for North's death,
70 for South's, 95 for a pause of North, and 22 for a handover. p99 over those whole runs was 12 to 32 ms, so the machine's noise is in them.
They do not show the goals of 60 and 20 ms to be met.

## Models

| `testing/models/check.sh` | States | Result |
|---|---|---|
| `lease.pml` (3 entries, 3 terms, one renewal under way) | 2,231,603 | holds |
| `lease.pml -DTERMS=2 -DENTRIES=4` | 3,268,706 | holds |
| `lease.pml`, each of its 8 `-DM_` flags | | broken, as it should be |
| `takeover.pml -DREDUCE -DDROP_VOID -DFAULTS=2`, and with `-DMUST=4` | 1,999,313; 586,629 | holds |
| `takeover.pml -DREDUCE` with `-DM_ANSWER_SKIPS_NOTHING` or `-DM_PASSED_OVER_FORGOTTEN` | | broken, as it should be |

Five entries, two renewals at once, and `takeover.pml` unreduced (`-DNI=2 -DNE=2`) found no error in 12 to 20 million states, and were not finished.

## The idle log

With renewals gone, hashes were left: 20 bytes for each strategy and site, twice a second. One digest for each worker would be
smaller, but needs a second round to find the strategy that differs, and changes stored state. Instead the leader lets 250
strategies through at each checkpoint. The price is that a lane of 2,000 compares each about every 4 s. An order that differs is
still caught by the report that contradicts it. On real processes, 4,000 idle strategies now store 36 kB/s in each of two lanes.

## What went wrong

A restarted worker with no exchange connection yet has the holder 0. So had a confirmation that was still on its way to its
earlier life, whose clock had been far ahead. The worker took it, and then refused every later one as older. Four hundred seeds
passed, and 6 of 10,000 showed it. A confirmation for holder 0 is now neither sent nor taken.
