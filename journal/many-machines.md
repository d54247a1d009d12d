# Bottlenecks on many machines

[Sizing](../docs/install.md#sizing) has today's figures. This is what stood in the way, in the order met. For the first four,
no figures from before the cure were kept.

## The checker could not hold the firm

A fresh replay of 400 strategies of 2 GB needs 859 GB. Starting from the workers' snapshots would have made the check rest on what it
checks. So a lane is replayed in turns, each for as many strategies as fit in two thirds of the memory. The firm now takes 273 s on
8 cores and 32 GiB, after the cluster has been stopped.

## A lane filtered its log once for each worker

At 64 workers this took the lane's whole thread, and starved the standbys. Workers that are level with the log now form a pack with
one reader. One pass sorts each run of ticks for up to 64 of them, so a tick costs only as much as there are workers that want it.
A worker that runs out of credit leaves the pack and reads for itself, so a slow one still holds up nobody.

## Frames grew with workers

Each batch became a frame for each worker, and the network queued beyond some number of packets a second. Standbys now share a fixed
4,000 frames a second, since no order waits for them. Slowing the emitters costs latency on a network that does not need it, so that
is the setting `stream_rate`, off by default. The simulated feed keeps to half of it.

With 4 workers and 2 lanes it is not needed: p50 was 4.41 ms without it and 4.37 ms at 4,000. It did cut the tunnel's share of a core at the log
node from 80% to 33%.

## Every lane fed every worker

The lab spread each lane's strategies over all workers. It now gives a lane eight of them, or its share if that is more.

## Empty lanes renewed and pinged

That left most of a worker's lanes empty, but each still renewed a lease and pinged the exchange every *T*/4. With 64 workers a site and 4 lanes
at the default timeout, that comes to 51,200 leases a second in the log and as many pings, three quarters of them for nothing. This was worked
out, not measured. Leases cross between the sites, so that traffic grew with workers too. An empty lane now does both once a second, which
keeps a new worker known to the log nodes, and speeds up when it gets a strategy. Test: `EmptyWorkerTest`.

## Stalls of 150 ms were the network's

With 2 lanes and 4 workers, most 5 s spans had a p99 of 6 to 7 ms, and the others of 80 to 140 ms. A stall hit one lane or one worker, and
came back about 10 s later.

| Suspect | Tried | p99 at the peak, ms |
|---|---|---|
| | Defaults | 84 |
| Too many packets | `stream_rate = 4000` | 10, with one stall in 20 s |
| Workers wake slowly | `--cores` for workers, `stream_rate = 8000` | 122 |
| BBR shrinks its window every 10 s | CUBIC for the nodes' sockets | 34 |
| False sharing in workers | The build that mends it | stalls of 152 ms as before |
| It is not Twinlane | A paced TCP stream of 25 MB/s from a short script, on three links | 4.5, 76 and 134 |

The second row was luck: one stall fewer moves the p99 of 20 s that far. The script's worst link also stalled by 120 ms at 19 s and at 29 s. On loopback
its p99 was 0.2 ms with BBR and with CUBIC, so the nodes do not set a congestion control. The period suggests BBR beneath the tunnel,
which was not examined. Stalls shrink with the bytes on a link, to 90 ms at 16 MB/s, which is why more lanes and more workers have *better* tails
there.

## Open: false failovers at 100 ms

The last cluster moved emitters with no fault in each of its five runs, up to 621 times. It cancelled 49 intents in one run and 81 in another. The cluster before it had
neither in six such runs. Both the machines and the commit differed, so a regression is not ruled out.

The signs point at the links. The 81 fell in one second, in which four of a lane's 16 workers stood still while others kept up. That log node went on committing, and
found its link to the exchange late too. In the three runs with no fault, all nodes but one answered every status request within 200 ms, and no worker's step took over 11 ms.

## Not mended: every lane reads the whole feed

A leader keeps only its lane's ticks, but the exchange sends it all of them. So more lanes relieve the log nodes and load the exchange's link:
133 MB/s for 2,000,000 ticks a second at 4 lanes, and 1.3 GB/s for 10,000,000 at 8. At 8 lanes this is what stopped the climb: 3,000,000 needed 400 MB/s, and got 363. A multicast feed has no such cost at its source. The other cure is
a feed that filters by subscription, whose cursors would have to skip what was left out.

## Not mended: empty lanes waste the snapshot rate

A worker's lanes are separate agents, and each gets a fixed share of `snapshot_rate`. A worker that uses one lane of four writes at a quarter of it, and would need 11
minutes for eight strategies of 2 GB. The firm's run set the rate four times as high.

## Mistakes in measuring

- The sites were asked to be 2 ms apart, and in one cluster were 1.1 ms apart. A p50 of 2.6 ms gave it away. The runs with many workers were repeated, after timing
  the link, and so were the minutes at each rate. The whole firm's was not.
- The first rebuild took 24 s for 16 GB, far faster than `snapshot_rate` allows. The log had never been trimmed, so the worker replayed it and fetched nothing.

## The reference load again, with no fault

One run each on `80d786b3`, on nine machines of 8 cores with two workers on each of four, default settings and no added delay. Their traffic passes through tunnels, and their speeds vary.

| | p50, ms | p99 | p99.9 | Longest |
|---|---|---|---|---|
| `bench floor`, just before | 2.97 | 74.2 | 122 | 134 |
| Twinlane | 6.41 | 63.0 | 173 | 249 |

Every promise held, and none of 192,086 intents expired. The floor has as long a tail, so that is the machines'. Emitters still moved 1,922 times, which is open.
