# Figures of the first release

These measurements stood in the manual at `451312d`. Each names its own commit and machine. `docs/performance.md` has the current figures.

## The desks: HTTP API and access: speed

With 4,000 strategies, seven runs each, on a 32-core AMD EPYC virtual machine that was running other work:

| | Load average | Median | Longest |
|---|---|---|---|
| `twinlane status`, most of it the JVM's start | 18 | 0.54 s | 0.61 s |
| `twinlane status --json` | 18 | 0.53 s | 0.62 s |
| The same | 100 to 160 | 1.04 s | 1.33 s |
| `GET /api/status`, 1.4 MB | 100 to 160 | 12 ms | 23 ms |
| The same with `fresh=true` | 100 to 160 | 0.12 s | 0.17 s |

```sh
./twinlane lab up scenarios/speed/many-strategies.toml --out runs/many &
time ./twinlane status --cluster runs/many      # once it is up
```

A node answers for 64 strategies at a time, and replays in between. The nodes sent a desk 1.8 MB a second, whether 1 client or 40 polled the dashboard.

## The audit trail: figures

`./twinlane lab up scenarios/speed/many-orders.toml --out DIR` was left to trade for seven minutes: 11,937,037 intents,
in 443 volumes of 2.9 GB at one site. Its first segments had expired. It ran on one 32-core machine that was overloaded by
other work (load average 51), with its files in memory, so a cold disk is not measured. Each figure is the slowest of
three whole `explain` commands, JVM start included.

| ID | `--cluster`, while trading | `--log`, one archive |
|---|---|---|
| First | 0.70 s | 0.91 s |
| Middle | 0.90 s | 0.83 s |
| Last | 0.71 s | 0.91 s |
| Absent | 0.59 s | 0.82 s |
| Of no strategy, which opens every volume | 0.61 s | 0.85 s |
| Sent at the start; then still open (`--cluster`), or cancelled at the close 32,000,000 positions later (`--log`) | 0.62 s | 0.80 s |

Exporting all of them from the archive took 32 s in 177 MB of memory. Through a desk, 11,204,870 rows of a like run took
265 s, at a load average of up to 117; export from files when there are many.

## Backtest and replay: speed

Taken on one core of an AMD EPYC virtual machine with Java 17, with files in memory, while other work loaded the
machine. The compiler and the collector share that core, and warm-up is included. The strategy is the starter's.

| File | Read | Run | Both, with the JVM's start | Peak memory |
|---|---|---|---|---|
| ITCH, 100 million messages, 8,000 symbols, a million live orders; 6 runs | 4.8 to 6.3 million messages/s | 4.97 to 7.1 million ticks/s | 22 to 27 s | 270 MB |
| CSV, 20 million quote rows, 100 symbols, 40 million ticks; 6 runs | 3.2 to 4.3 million rows/s | 7.7 to 11.1 million ticks/s | 9 to 12 s | 140 MB |
| ITCH, 10,000 real messages of one symbol, 3,000 times over; 1 run | 14.6 million messages/s | 10.2 million ticks/s | 3.5 s | 195 MB |

A backtest first reads, then runs, and prints both times. So from file to result it handles 3.5 to 4.3 million ticks a
second of this CSV file. The first two files are made up:

```sh
java sdk/backtest/src/test/java/dev/twinlane/backtest/BusyDay.java day.itch 100000000
java sdk/backtest/src/test/java/dev/twinlane/backtest/BusyDay.java day.csv 20000000
taskset -c 5 twinlane backtest --jar target/dip.jar --data day.itch
```

## Changing a running strategy: under load

`tools/speed/changes-under-load LAB_DIR` (in release 0.1.0 only), started beside `lab run` or `lab up`, upgrades one strategy to code that throws and
another to code that loops, fixes both, and attaches 1.5 GB to a third. Its header gives the options.

With 400 strategies at 2,000,000 ticks a second for 100 s, in one run on a 32-core AMD EPYC virtual machine:

| What | Result |
|---|---|
| Promises, emitters | All held. No emitter moved, and no intent expired. Both strategies resumed with the fixed jar. |
| An `upgrade` command, with its dry run | About 1.7 s |
| The `attach` command, for 1.5 GB | 62 s |
| Longest tick to order of the changed strategies | 18 ms |
| The others, in each 10 s with a step in it | p99 4.1 to 9.5 ms, longest 38 ms |
| The others, in each 10 s after the last step | p99 4.0 to 4.7 ms, longest 10 ms |

The commands, a test suite and every node shared one disk, so these delays are not all the changes' own. The data set is written to each log node's
archive, which should not be on the log's disk.

## The dashboard: cost

The desks ask the nodes for their [status](#the-desks-http-api-and-access-speed) once a second whether or not a page is open. Open pages add one round of valuations for each
view, however many they are. Those come from the standby workers while they are up to date, about 1,000 symbols a request.

With 4,000 strategies of up to 41 symbols, on 4 workers a site and 2 lanes, on a busy 32-core AMD EPYC virtual machine:

| What | Time |
|---|---|
| A worker's lane thread: one request for valuations | 0.1 to 0.25 ms of CPU |
| `GET /api/board`, 470 kB | median 41 ms |
| Sorting or filtering in Chromium | 16 to 43 ms |

To measure the effect on latency, run a scenario with and without this tool of release 0.1.0 beside it. It asks both desks for what a page asks for.

```sh
python3 -m tools.viewers runs/watched --pages 2 &
./twinlane lab run scenarios/open.toml --out runs/watched
```

## Operating a cluster: links

Every link is TCP with mutual TLS 1.3. These figures are for two threads of one JVM on loopback, on a 32-core AMD EPYC virtual
machine with JDK 17 that was running other work. Each is from one run.

| | Blocking | Spinning |
|---|---|---|
| Round trip of 100 bytes, p50 / p99 | 101 / 235 µs | 22 / 47 µs |
| One link, frames of 100 bytes | 917 MB/s | 1,184 MB/s |
| One link, frames of 16 KiB | 1,412 MB/s | 2,296 MB/s |
| Lateness of a timer, p50 / p99 | 81 / 147 µs | 0 / 1 µs |

```sh
mvn -q -Dquick -DskipTests package
java --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED -cp 'runtime/host/target/test-classes:ops/cli/target/lib/*' \
    dev.twinlane.host.LinkBenchmark "$(mktemp -d)"      # add "spin" for the second column
```

## Sizing: many workers

[`open.toml`](../scenarios/open.toml) and [`site-loss.toml`](../scenarios/site-loss.toml), with 4 lanes on 4 log nodes a site. One run each.

| Workers a site, and cores of each | 4 × 5 | 16 × 2 | 64 × 2 |
|---|---|---|---|
| Tick to order, p50 | 3.4 ms | 3.5 ms | 4.2 ms |
| p99 | 45 ms | 46 ms | 13 ms |
| Sent between the sites in the whole run | 5.05 GB | 5.04 GB | 4.67 GB |
| The same for each tick logged | 16.9 B | 17.1 B | 17.4 B |
| Changes of emitter with no fault | 621 | 281 | 22 |
| Cancelled unsent, of 192,100 | 49 | 0 | 0 |
| **North loses power at the peak:** longest wait within 3 s | 183 ms | not run | 191 ms |
| Cancelled unsent in that run | 0 | | 81, in a stall 9 s later |

Every promise held in each. The p99 falls with more workers only because each link then carries less, and [this network](#sizing-method) stalls busy links.
The median shows the real cost. Even a timeout of 100 ms gave false failovers here, in both runs with a power loss too. On other machines,
1.1 ms apart and at the earlier commit, all six runs had none and cancelled nothing: p99 was 37, 33 and 9.7 ms, and the failover wait 212, 199 and 263 ms.

A lane sends each emitting worker a frame for every batch, so its frames grow with its workers. Give each lane at most 16 workers.
If the network queues beyond some number of packets a second, set `stream_rate` below that: workers then get fewer, larger
frames, and each waits up to their number over the rate.

## Sizing: the whole firm

[`firm.toml`](../scenarios/firm.toml) ran once at full size: 400 strategies that each fill and use 2 GB, which is 859 GB at each site. It had 52
workers a site, `snapshot_rate = "400MB"` and `snapshot_interval = "3600s"`. All replicas were told to take snapshots at 10 s, and North lost
power halfway through the opening minute. Every promise held. The sites were 1.1 ms apart.

| Measure | Result |
|---|---|
| From the deployment until every strategy had a ready standby | 72 s |
| Intents; cancelled unsent | 192,087; 0 |
| Tick to order with both sites up, p50 and p99 | 3.7 and 8.2 ms |
| Failover wait | 231 ms |
| Tick to order with North down, p50 and p99 | 15.1 and 33.4 ms |
| Snapshots of 2 GB that ended during the run | 322 |
| Checking it on 8 cores and 32 GiB | 273 s |

## Sizing: tick rate

The reference strategies on 4 workers a site, with each lane on a log node of its own. Each run is one minute at 3,000 orders a second.
The aim of 10,000,000 ticks a second was not reached: the network gave out first at every size.

| Lanes | Highest rate with p99 under 10 ms | p50, p99 | Next rate tried | Bottleneck |
|---|---|---|---|---|
| 2 | 500,000 | 3.3, 8.0 ms | 750,000: p99 14.4 ms | Stalls of a lane's busy links |
| 4 | 1,000,000 | 3.3, 8.7 ms | 1,500,000: p99 11.4 ms | The same |
| 8 | 2,000,000 | 4.4, 9.1 ms | 3,000,000: 95% cancelled | The exchange's link, which carried 363 of the 400 MB/s needed |

In steps of 10 s, with the sites 1.1 ms apart, 2 and 4 lanes both carried 3,000,000 ticks a second with a p50 under 4 ms and no change of emitter. At 4,000,000 emitters began
to move, as a log node's link (2 lanes) or the exchange's (4 lanes) neared what the network carries. At 6,000,000, 2 lanes fell seconds behind.

## Sizing: rebuilding a site

North's log node and worker were killed and their disks emptied, at 200,000 ticks a second. Nothing was cancelled meanwhile. Times count
from the log node's first answer, and the sites were 1.1 ms apart.

| State on the worker | Way | Log node votes after | All trade from home after |
|---|---|---|---|
| 4 strategies of 2 GB, in 2 lanes | The twin's snapshots, at the default 100 MB/s | 3.4 s, for 270 MB of log | 86 s |
| 8 strategies of 2 GB, in 2 lanes | Replay, as the log of 200 s was still whole | 5.8 s, for 290 MB | 24 s |

Workers rebuild side by side, so a site takes as long as its fullest worker, unless the link between the sites is slower. *Extrapolated*
to the whole firm: 170 s at 100 MB/s a worker, which needs 40 Gbit/s; or 12 minutes at 10 Gbit/s. Nothing paces a site as a whole, so choose
`snapshot_rate` such that all workers together leave room for the log.

## Sizing: method

Every figure comes from a [`lab audit`](../testing/lab/README.md#across-machines) that passed, with each node on a virtual machine of its own (AMD EPYC, 4 GiB a core, JDK 17)
and the release archive. Log nodes and the exchange had `--cores`, except in the rebuilds.

| | |
|---|---|
| Commit | `3539718` for the table of many workers. Otherwise `9e35bf3` with `015165a` and `c4119ae` picked onto it. |
| Settings | `failure_timeout = "100ms"`, and `stream_rate = 12000` except in the rebuilds. With 4 workers and 2 lanes, three shorter runs at the default 40 ms had no false failover. |
| Round trips | 2 ms between the sites, timed on a sample of links, unless a figure says otherwise, 9 to 10 ms to the witness, about 1 ms to the exchange and inside a site |
| Power loss | Every process of the site was killed with its connections left open, within 1.3 s. A later packet got a reset. |
| Disks | A log sync under load took 0.3 ms at p50, and under 1 ms at p99. |

The machines' network is a tunnel in software, and sets most of the tails above. It carries 190 to 340 MB/s on a good link, and on some only 45 to 75. About every
10 s, a link that carries over roughly 10 MB/s falls behind by up to 150 ms. A plain TCP stream with no Twinlane in it shows such stalls too. Other stalls, of up to a second, hit several links of one machine at once; their cause is not known. Machines differ in speed by up
to a factor of two, so a p99 here says little about real hardware. [Performance](../docs/performance.md) has figures for one machine.

## Memory and snapshots: measured figures

On a shared virtual machine with 32 AMD EPYC cores, OpenJDK 17 and huge pages. To run a benchmark:

```sh
mvn -q -Dquick -pl :twinlane-state -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
GLIBC_TUNABLES=glibc.malloc.hugetlb=1 java --add-opens java.base/jdk.internal.misc=ALL-UNNAMED \
  -XX:+UseSerialGC -Xmn32m -Xms256m -Xmx256m -XX:+AlwaysPreTouch -XX:MetaspaceSize=256m \
  -cp "runtime/state/target/classes:runtime/state/target/test-classes:$(cat runtime/state/target/classpath)" \
  dev.twinlane.state.MemoryBenchmark 1 8 2048
```

| Memory | One event (begin, read, write, commit) at a random word | Filling it |
|---|---|---|
| 1 MiB | 7 to 9 ns | under 1 ms |
| 8 MiB | 45 to 82 ns | 4 ms |
| 2 GiB | 91 to 121 ns; 267 ns without huge pages | 1.1 to 1.3 s, after 2 to 6 s to allocate |

`SnapshotBenchmark DIR 2048 200000 4 fetch` snapshots a 2 GiB memory at 100 MiB/s while its thread writes at random. The
gap is the longest time between two of that thread's polls, given as the range over the snapshots taken.

| Writes a second | Snapshots | Time | Peak extra memory | Gap in CPU time | Gap by the clock |
|---|---|---|---|---|---|
| 50,000 | 2 | 20.7 s | 50 MiB | 0.25 to 0.57 ms | 5.9 ms |
| 200,000 | 11 | 20.7 s | 155 MiB | 0.29 to 0.82 ms in ten; 1.9 ms in one | 1.3 to 8.6 ms |
| 2,000,000 | 1 | 20.2 s | 903 MiB | 1.5 ms | 6.8 ms |

Other work overloaded the machine during these runs (load average up to 63), so the last column is mostly time spent
waiting for a core: with no snapshot running, it was 0.4 to 6.3 ms. The status's `longest_stall_ns` is also by the clock.

Restoring 2 GiB took 1.9 to 4.4 s from the local disk, and 21 to 22 s from the twin. Serving a fetch is not free of
pauses: the TLS handshake runs on the worker's thread, and a fetch with both ends in one process caused a young
collection of about 1.5 ms every 0.7 s.

## The soak test: results

One run on commit `bd9ad54`, on a virtual machine with 8 AMD EPYC cores and JDK 17. Every check held. Of 900,027 intents from
93,600,000 ticks, the exchange took 899,829, and 198 expired unsent in the two failovers.

| Node | Resident MiB once warm, first to last | Data MiB: peak before the faults, at any time, in the last 5 minutes |
|---|---|---|
| `north.log` | 254 to 255; after the wipe, 259 to 264 | 192, 256, 170 |
| `south.log` | 255 to 275; after the kill, 345 to 346 | 192, 265, 175 |
| The four workers | 588 to 598; after a restart, 637 to 662; at most 4 more in any one life | 901 or 913 throughout |
| `witness` | 112 to 147 | 0, 63, 0 |
| `exchange` | 131 to 132 | 16 throughout |

North fetched all 40 snapshots and had its 20 emitters back 9.9 s after it started. It emitted for all 40 strategies 0.8 s after
South died, with the 500 ms failure timeout that the lab uses below 16 cores.

The witness's memory rose by 32 MiB in the first outage, and was level from then on. It fills its log cache only when a site is
down. That cache is at most `log_memory` a lane.

Archives are not bounded in this run, because the final replay needs the whole log: each log node's reached 2.9 GB and the
exchange's 0.48 GB. A log's archive is bounded by `archive_retention`. So is the exchange's, in whole
[days](../docs/operating.md#what-is-kept), and the soak has only one.

## Power loss on real machines: results

One run on commit `bd9ad54` with `--writes cached`, on four virtual machines of 4 AMD EPYC cores (the witness 2), with ext4 and
JDK 17. It ran 8 strategies for 12 minutes at 5,000 ticks and 240 orders a second. North, South and the witness each lost power
alone 3 times, the three together 3 times, and all four machines 3 times. No operator's command followed any cut.

| Measure | Result |
|---|---|
| P1 to P8 | held |
| Restarts that had all that was committed | 27 of 27 |
| Saved intents | 172,813 |
| Taken by the exchange; expired unsent | 166,829; 5,984 |
| Resent or duplicate orders | 0 |
| Longest pause in a strategy's orders when one site was cut | 0.50 s |
| After a cut of all, from a member's start until every strategy traded | 1.2 to 2.1 s |
| The whole pause in orders, with starting the JVMs | 5.0 to 6.6 s |

`direct` and `unsynced` were run only on an earlier commit. The first held and the second failed, as it must
([the figures](power-loss.md#the-three-clusters)).

## Testing: results

On virtual machines of 8 cores with JDK 17: one operated lab on each, or two of any other kind. No seed had been run before.
No run lost, repeated or reordered an order, or sent one that was stale, halted or beyond a limit.

| Commit | Set | Passed | Failures, each [explained here](bugs/bugs-audit.md) |
|---|---|---|---|
| `1f81af2` | Systematic and maintained | 252 of 254 | Two limits of time were missed on saturated machines. |
| | Random, seeds 1001 to 1088 | 88 of 88 | |
| | Operated, seeds 1001 to 1110 | 108 of 110 | `set` confirmed from a stale view. Fixed; both seeds pass on `afeaecf`. |
| | `across 1`: five machines, with each site, the witness, the exchange, and then all three members losing power | 1 of 1 | |
| `afeaecf` | Operated, seeds 1111 to 1278 | 166 of 168 | One fault of the checker, since fixed. One slow probe missed the 7 s by 0.2 s. |
| `3e4b416` | Simulator, seeds 900,001 to 960,000 | all | |

The 620 runs on one machine held 9.5 million intents, 22,438 takeovers, 9,585 confirmed commands, 766 deployments, 1,071 halts, 332 reset runaways,
358 nights, 1,036 exports and 1,114 explanations. 73 of the halts were answered before the log had them.

**The last commit, `ed847e0`, has had only a small campaign, and it did not pass in full.** It ran five or six labs at once on one shared machine of
32 cores, at a load average of 85 to 145. The full sets, and `across`, are still to be run on it.

| Set on `ed847e0` | Passed |
|---|---|
| The first 38 of `--systematic --shard 1/5` | 37 of 38 |
| Random, seeds 2001 to 2004 | 4 of 4 |
| Operated, seeds 2001 to 2015 | 11 of 15 |
| Simulator, seeds 1,000,001 to 1,005,000 | all |

All five failures missed only the promise to trade again, and the lab's own checker passed them. Restarted nodes took 3.5 to 9 s to answer, and slow probes could
not keep up, so a lack of CPU is the likely cause. They were not run again on a quiet machine.

## Testing: measured times

From the systematic set on `1f81af2`, with a failure timeout of 40 ms. Those machines were busy, so the times are longer than a quiet one's.

*Stop* is how long a worker went on sending once cut off from the majority; it was at most 11 ms. *During* is the longest wait of a tick-caused
intent from before the fault's end, and *after* is the longest wait counted from that end. A cancelled intent waits until its
strategy's next order is taken. Times are seconds, as median / worst over one run for each target. In a quarter of the runs the
exchange reports 200 ms late, which can add that much to a takeover.

| Fault, on any target but the exchange | Runs | During | After |
|---|---|---|---|
| `isolate`, keeping the exchange | 6 | 0.08 / 0.23 | 0.04 / 0.21 |
| The same, with a backlog to send | 2 | 0.26 / 0.28 | 0.12 / 0.20 |
| `isolate` | 7 | 0.07 / 0.09 | 0.03 / 0.05 |
| `kill` | 7 | 0.07 / 0.09 | 0.06 / 0.10 |
| `reboot` | 7 | 0.08 / 0.22 | 0.04 / 0.23 |
| `wipe` | 7 | 0.08 / 0.27 | 0.06 / 0.25 |
| `rollback` | 7 | 0.08 / 0.26 | 0.04 / 0.24 |
| `corrupt` | 7 | 0.09 / 0.26 | 0.06 / 0.27 |
| `pause` | 7 | 0.07 / 0.09 | 0.04 / 0.05 |
| `pause-at-send` | 4 | 0.07 / 0.24 | 0.04 / 0.21 |
| `disk-full` | 7 | 0.07 / 0.09 | 0.03 / 0.07 |
| `disk-stall` | 7 | 0.38 / 0.40 | 0.03 / 0.04 |
| `cut` of any link | 33 | 0.13 / 0.42 | 0.03 / 0.22 |
| `delay` of any link | 22 | 0.12 / 0.41 | 0.02 / 0.22 |
| `slow` | 4 | 0.23 / 0.28 | 0.20 / 0.21 |
| `handover` | 4 | 0.14 / 0.23 | 0.12 / 0.21 |
| `clock-jump`, `snapshot`, `vouch`, `site-gone` | 16 | up to 0.02 | up to 0.04 |
| A split, and a fault that stops one site from trading | 20 | 0.23 / 0.60 | 0.04 / 0.23 |

Some faults stop all trading while they last. Each time here is from one run or a few, and includes any JVM's start.

| Fault | After |
|---|---|
| The exchange stalls, pauses or is isolated | 0.26, 0.43, 0.28 |
| The exchange's process is restarted, for any reason | 1.44 to 2.50 |
| All three log members are killed, or rebooted | 2.39, 2.46 |
| Every node is killed, or rebooted | 4.47, 4.34 |

Over the 88 random runs, trading resumed in 0.07 / 3.87 s.

## Installing: how this page is tested

`release/check`, which CI runs, unpacks the archive outside the checkout and follows steps 2 to 6 on one machine with a JRE.
It starts the nodes without systemd, and checks the units with `systemd-analyze verify`.

Commit `987c8d4` was also installed by this page on nine fresh Debian machines, up to `READY`, with `doctor` passing on each. The files were configured elsewhere and
copied without `scp`. Those machines do not boot systemd, so each unit was enabled, and its command then run directly as the user `twinlane`. No test has systemd itself start a node.

## Hazards: what counts as a stall

`BigSnapshotsCheck` fails if either of these passes 1 ms. Both are by the clock, so they include waits for a core.

| Column of `status.csv` | Covers |
|---|---|
| `longest_stall_ns` | Snapshot work on the strategies' thread, between two records |
| `longest_step_ns` | One record's replay: the strategies' own work, saving memory before a write, page faults and collections |

Neither sees a pause that falls between ticks or in the log's syncs, so the check also prints tick-to-order times before
and during the snapshots. The check fails today. These are five runs on 32 cores, the first three with a build running on
two other cores:

| ms | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Longest step before the snapshots | 0.8 | 0.3 | 2.8 | 0.7 | 1.5 |
| Longest step during them | 12.0 | 1.0 | 2.4 | 10.2 | 11.2 |
| Longest snapshot work | 3.1 | 2.1 | 2.8 | 2.0 | 2.2 |
| Tick-to-order p99 before | 6.4 | 5.0 | 7.8 | 6.5 | 7.2 |
| Tick-to-order p99 during | 10.1 | 5.6 | 7.9 | 6.7 | 5.9 |

Such stalls are rare: run 5 had seven over 1 ms on its four threads once the snapshots began. The longest match the JVM's
young collections, which come about every 20 s with or without a snapshot.

## Operating a cluster: planned restarts

With 8 strategies at 50,000 ticks and 400 orders a second, and the default failure timeout of 40 ms, all seven nodes but the exchange were
restarted in turn and one log node was then replaced. Each row is one run on loopback, with data in memory, on 8 cores of an AMD EPYC
that other work was using too:

| | Tick to order, p99 | Longest | Cancelled | Time for each node |
|---|---|---|---|---|
| With `maintenance` | 6.9 ms | 39 ms | 0 | 3.1 to 5.2 s |
| Killed with no warning | 8.5 ms | 55 ms | 0 | 2.5 to 4.3 s |

The wait after a kill grows with the failure timeout, and that of a planned stop does not: at 1.5 s, its longest was 47 ms.

## The halt: speed

| From | To | Measured |
|---|---|---|
| The call in a running client, at 2,000,000 ticks a second (`scenarios/halt.toml`) | The last order's arrival at the exchange | 46 ms, in one run beside other work. The side that was cut off sent none. |
| The call in a running client | The last order's arrival at the exchange | 7 to 17 ms, in three runs |
| The same, on the side that is cut off | The same | None came: that side commits nothing, so it has no new intents. Both sides stay halted after healing. |
| The same, at the side that waits while the link between the sites is cut | The last order of the side that trades, by way of the witness | 37 ms, in one run |
| The start of `curl` on `POST /api/halt` | The last worker's latch | 13 to 39 ms |
| The start of `twinlane halt`, with its JVM | The last worker's latch | 0.45 s, the median of 11 runs with 8 strategies on a busy 32-core machine |

The rows that name no load are for 400 strategies, 3,000 orders and 100,000 to 200,000 ticks a second, on 14 cores shared with other work. Nearly all of the command's
time is its JVM loading classes, and a desk that uses HTTPS adds about 0.3 s.

## Placement: moves

On one machine with 8 busy cores, at 100,000 ticks/s, `drain` moved ten strategies of 16 MB in 7 s, and
`rebalance` eight in 4 s. No intent was cancelled. Tick to order had a median of 7 ms and a maximum of 68 ms within 50 ms of a
strategy's move, against 3.4 and 61 ms at other times.

## Monitoring

In one lab run of 30 s on a busy machine, the desk counted
the same 11,106 orders as `exchange.csv`, with a mean of 5.14 ms against the exchange's 4.87 ms.

With 4,000 strategies a scrape is 1.6 MB, and took 94 ms at the median of 14 (206 ms at worst) on 14 busy cores of an AMD EPYC virtual machine.

## Speed

Every node on one virtual machine with 32 AMD EPYC cores of family 26, unless stated. The whole of `open.toml`, with its 60 s peak.

### The opening minute

`scenarios/open.toml`, three runs with new seeds, on the code of `ed847e0` and 30 of the cores. No intent was cancelled, and no emitter moved.

| Tick to order, ms | Runs | Median | Times the floor | Aim |
|---|---|---|---|---|
| Floor | 2.12, 2.11, 2.13 | 2.12 |  |  |
| p50 | 2.79, 2.85, 2.73 | 2.79 | 1.32 | 1.4 times the floor |
| **p99** | 4.15, 4.50, 3.93 | 4.15 | 1.96 | 2 times |
| p99.9 | 7.25, 8.29, 7.23 | 7.25 | 3.42 | 4 times |
| Longest | 14.5, 16.8, 17.4 | 16.8 |  |  |
| p99 of the first second | 6.60, 3.84, 5.77 | 5.77 | 2.72 | 4 times |
| p99 of the worst strategy | 7.54, 7.96, 6.07 | 7.54 | 3.56 | 4 times |

| Stage, µs | p50 | Mean of the slowest 1% of orders |
|---|---|---|
| Exchange to leader, with 500 µs of link | 604 | 786 |
| Leader to follower, with 1,000 µs of link | 1,039 | 1,141 |
| The follower's sync | 388 | 1,849 |
| Waiting for the leader's sync | 31 | 514 |
| To the worker | 47 | 313 |
| Replay and sending | 52 | 329 |
| To the exchange, with 500 µs of link | 539 | 556 |

#### Beside Aeron Cluster

Three runs each, in turn, on `bec5a22`. The ratios leave out Twinlane's 1 ms of exchange links; [the benchmark](../testing/bench/README.md) says how the sides differ.

| ms | p50 | p99 |
|---|---|---|
| Twinlane | 2.72, 2.76, 2.71 | 4.12, 4.30, 4.15 |
| Aeron Cluster | 2.76, 2.77, 2.70 | 7.28, 4.46, 3.48 |
| Ratio of the medians; the aim is 0.7 | 0.63 | 0.71 |

Other work shared the machine during the first pair. Against Aeron's best run, the ratio of p99 is 0.91.

![Percentiles of the six runs](open-percentiles.svg)

### A site dies at the peak

| Brief `north-dies`, in turn, ms | Runs | Median |
|---|---|---|
| Twinlane | 93.8, 101, 93.0 | **93.8** |
| Aeron Cluster | 366, 363, 374 | 366 |

The ratio is 0.26; the aim is 0.5, and 200 ms at most. With North down, p99 was 13.6, 13.9, 13.6 ms, where the witness's distance allows 11.1.

![Tick to order while North dies](north-dies.svg)

### Other workloads

One run each, so these are no medians. Nothing was cancelled. The rows with a fault count the time with a site down in their percentiles.

| Variation, ms | p50 | p99 | Longest | Emitters moved |
|---|---|---|---|---|
| `north-dies` | 12.2 | 13.9 | 99.2 | 200 |
| `handover` | 2.74 | 4.50 | 21.6 | 400 |
| `catch-up` | 2.75 | 4.39 | 59.0 | 100 |
| `short`, brief | 2.75 | 4.11 | 25.0 | 0 |
| The same with two dashboards open | 2.80 | 4.46 | 23.0 | 0 |
| `home-leaders`, brief | 3.85 | 6.62 | 21.1 | 0 |
| `home-north-dies`, brief | 12.4 | 16.1 | 167 | 200 |
| `scenarios/headroom.toml` | 3.27 | 11.7 | 138 | 0 |
| `headroom-north-dies` | 12.5 | 137 | 333 | 10,000 |

A worker that was 5 s behind replayed at 5 to 6 times the peak rate. A cold start into 8 s of the peak had a p99 of 5.9 ms. The handover's longest wait misses its aim of
20 ms, and the headroom's p99 misses its 10.5 ms. `north-dies`, `handover`, `catch-up` and `headroom-north-dies` ran on `9d35892`, when a lane's summary still stalled it once a second.

### Beside the baseline, on a slower machine

An EPYC of family 25, whose 32 cores are hardware threads and whose host had other tenants. Three runs each, in turn with the [baseline](baseline.md) `bec976e`.

| ms | Baseline | `bec5a22` for the open, `169a09c` for the site's loss |
|---|---|---|
| `open.toml`, p50 | 34, 23, never sent | 4.6, 7.5, 3.7 |
| `open.toml`, p99 | never sent in all three | 14.0, 27.2, 8.6 |
| CPU seconds that the host withheld in those runs | 108, 25, 166 | 27, 210, 7 |
| `site-loss.toml`, failover wait | 235, never sent, 399 | 110, 111, 117 |
| `site-loss.toml`, p99 | 43, 156, 82 | 17.9, 18.2, 17.8 |

Spinning costs 1.3 to 1.5 times the baseline's CPU time. On this machine, a few commits earlier, `headroom.toml` and a cold start fell 100 ms or more behind in every run, and intents expired in most.

### Resources

| Process, in the opening run | CPU seconds | Peak memory |
|---|---|---|
| Log node, with two spinning lanes | 276 | 0.58 GB |
| Worker with 3.5 GB of state, one lane spinning | 190 | 3.9 GB |
| Witness | 23 | 0.34 GB, also with a site down |
| Desk | 5 | 0.12 GB |

The log takes 17.3 bytes a tick. The shaper was 8 µs late at p50, and 140 µs at p99.
