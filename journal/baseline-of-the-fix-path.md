# The baseline of the FIX path, and where its time goes

These runs precede any work on the speed of the gateway or the feed handler. Each is one run with a new seed, on one machine of
32 cores (AMD EPYC) that ran nothing else, by `tools/speed/brief.py`. No run used several machines. **In every run the lab said
that it fell behind** (see the end), so the tails are upper bounds. The collapses are not the lab's: each has a product thread that is full.

## The runs

| Scenario | Commit | Seed | Withheld by the host | Verdict | Intents expired | Requests taken a second | Full thread |
|---|---|---|---|---|---|---|---|
| `orders.toml` | `e889b98e` | 887303 | 259 s of CPU | P1 and P9 broke | 1,362,477 of 1,935,755 | 153 of 100,000 | Gateway, 0.86 |
| `silent-site.toml` | `70dd2f32` | 982558 | 4 s | P9 broke | 90,348 of 181,879 | 302 of 3,000 | Feed handler, 0.95 |
| The same, with a feed up to 1.4 s late | `e889b98e` | 742931 | 267 s | P9 broke | 30,189 of 61,739 | 271 | Feed handler, 0.92 |
| `open.toml` through FIX | `70dd2f32` | 367280 | 378 s | P9 broke | 18,066 of 45,620 | 204 of 3,000 | Feed handler, 0.94 |
| The same, with a feed up to 1.7 s late | `e889b98e` | 968711 | 23 s | P9 broke | 16,272 of 46,671 | 256 | Feed handler, 0.93 |
| The same at 500,000 ticks a second, for 30 s | `70dd2f32` | 712636 | 80 s | All held | 0 of 96,076 | 2,994 | None |

- `orders.toml` has eight venues, so its ticks come as FIX market data and pass the gateway's log. It therefore says little about
  orders alone. Its log nodes paused for a collection for up to 660 ms. P1 broke for two intents that were "rejected unsent, while
  its order rested". That evidence was not kept, and the cause is not known.
- `silent-site.toml` was losing intents at 41.6 s, before North died at 45 s. The venue evicted, so South had North's login 0.5 s
  after the kill. The 28 strategies that the loss held were back only after 43 to 54 s at the median, about when the peak ended.
  It was not played with `takeover = "busy"`.

## Where the time goes in `open.toml` through FIX

The floor is 3.3 ms, or 3.4 ms with the slower disk of the full run: 0.5 from the venue, 1 to the other site and a sync for the
lane's commit, 1 back and a sync for the gateway's, and 0.5 to the venue. At 2 million ticks a second over half of the tick-caused
intents were never sent, so that column describes only the 10,360 traced orders that were.

| Stage, ms | 2M ticks: p50 | p99 | Mean of the slowest 1% | 500,000 ticks: p50 | p99 | Mean of the slowest 1% |
|---|---|---|---|---|---|---|
| From the tick to the lane's leader, through the feed handler | 118 | 7,245 | 7,246 | 1.34 | 16.3 | 22.1 |
| To the follower | 1.3 | 80 | 1.4 | 1.09 | 1.9 | 0.9 |
| The lane's sync | 1.8 | 9 | 5.4 | 1.41 | 9.0 | 2.2 |
| Word of the other copy | 0 | 76 | 3.6 | 0.70 | 7.0 | 2.4 |
| To the worker | 0.6 | 36 | 2.3 | 0.13 | 0.9 | 0.5 |
| Replay, until the order is sent | 3.2 | 75 | 11.7 | 0.26 | 1.8 | 1.2 |
| To the gateway's leader | 1.6 | 187 | 2.3 | 1.48 | 12.2 | 20.5 |
| To the gateway's follower | 0 | 6 | 0.6 | 0 | 2.7 | 6.2 |
| The gateway's sync | 1.8 | 20 | 3.2 | 1.57 | 9.7 | 6.8 |
| Word of its other copy | 1.2 | 34 | 1.4 | 1.20 | 11.1 | 7.3 |
| To the venue's socket | 1.6 | 22 | 1.4 | 1.00 | 6.5 | 5.6 |
| **Whole path** | **175** | **7,270** | **7,279** | **12.0** | **51.1** | **75.5** |
| Times the floor | 51 | | | 3.6 | 15 | |

| Busy cores, without spinning | 2M ticks | 500,000 ticks |
|---|---|---|
| All nodes | 6.2 | 11.2 |
| Each log node | 1.9 | 2.6 to 2.7 |
| Its feed handler | 0.90 to 0.94; 450 ns a message | 0.52; 1,040 ns a message |
| Its gateway | 0.24 | 0.60 to 0.62; 250 µs a request with its writer |
| Each of its lanes | 0.17 to 0.23 | 0.34 to 0.55 |
| Its compilers, collector and small threads | 0.23 | 0.23 |
| Each of North's workers; each lane there | 0.2 to 0.3; under 0.08 | 0.6; 0.25 to 0.31 |
| The witness | 0.34 | 0.65 |
| The lab's shaper; its venue | 0.43; 0.28 | 0.82; 0.29 |

The rest of each thread's time is waiting. Time in system calls for sending and for the disk was not told apart from computing.

**Why the slowest were slow.** At 2 million, the slowest 1% spent 99.5% of their time before the lane's leader. The feed handler's
one thread is full, and all behind it is nearly idle. At 500,000, 9.6% of the orders took over 20 ms. Two thirds of those met a slow
sync (the log's p99 was 3.6 ms, against 0.46 on the idle disk), and most others a collection of up to 17 ms. Their largest stages were the
way to the lane's leader and to the gateway's. The typical order spends 3 ms in two syncs whose floor is 0.3 ms. The host
withheld about 0.5 cores on average in that run, so part of this is the machine.

So the feed handler must do less for each message or be split, before anything else shows at 2 million. Next come the gateway's
250 µs a request, which fill its thread below 10,000 a second if the cost stays as it is, and the two syncs.

## The lab in these runs

| Run at `70dd2f32`, and `orders.toml` | Shaper, p99 late | Feed messages over 1 ms late; worst | Messages that the venue may have read over 1 ms late; worst |
|---|---|---|---|
| `orders.toml` | 1.7 ms | no feed | 4.4%; 62 ms |
| `silent-site.toml` | 1.1 ms | 1.3%; 73 ms | 6.8%; 6 ms |
| `open.toml` | 3.1 ms | 1.9%; 83 ms | 6.5%; 37 ms |
| At 500,000 | 2.1 ms | 0.5%; 34 ms | 1.0%; 23 ms |

The feed and the venue kept their rates, and the venue left out no tick. The causes of these delays were not found. `silent-site.toml`
shows that they are not all the host's. They must shrink before a p99 near the floor can be measured.

Against a stand-in, for 10 s with a million ticks a second, one venue answered 99,987 of 100,000 requests a second (round trip p50 0.12 ms,
p99 13 ms) and 149,997 of 150,000 (0.19 and 85 ms). [Its entry](a-fix-venue-for-high-rates.md) has more.

## After the first speed work

Each row is three short runs with new seeds, on a machine of 32 cores that ran nothing else. The lab's ITCH turn was 100 µs here, and 250 above.

| Scenario | Commit | Withheld, s | Outcome |
|---|---|---|---|
| `open.toml` through FIX | `96fd7c67` | 208, 38, 14 | 168 to 259 requests a second. A tick took 124 to 281 ms to its leader at p50. |
| `silent-site.toml` | `25f7012d` | 0.9, 2.5, 0.2 | The same collapse on a quiet host, so the host was not the cause. The logins were back 80, 871 and 87 ms after the kill. The 871 led to `a73c9750`. |
| `open.toml` through FIX | `cdd3d2c9` | 461, 352, 77 | 912, 1,855 and 2,977 a second. Only the last passed: p50 37 ms, of which 21 before the leader, and p99 266. |
| `silent-site.toml`, with two threads for the lab's lines | `cdd3d2c9` | 260, 398, 29 | Collapsed before the fault. The logins were back after 201, 102 and 68 ms. |

- The handler still takes 400 to 490 ns a message in the lab. The flat books halved the cost of deep books, but this scenario's flow has only best orders,
  where they gained nothing. That was found late, since the handler's own benchmark began with deep books. Its sockets and its streams to the lanes are the next suspects, and one feed is still one thread.
- The lab leaves only six cores for eight standbys and all compilers here, since the lines of its feed spin on four. In one run the standbys fell 8 s behind. Giving the lines two threads showed no gain while the handler was full, and was not kept.
- The market opened 75 to 158 s after the start in the last six runs. A log node's compilers alone take about 45 s of those shared cores.
