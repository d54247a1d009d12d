# Why a cluster gains less than one thread

**Problem.** One thread makes a delivery in about 110 ns at best, and [a cluster's emitter in 240 to 345](layers-of-a-delivery.md). The reference load keeps 15 to 17 cores busy, 11 of them in workers' lanes.
The aim is 6.5. These experiments rank the cures. **None of them is in the product.** All ran on virtual machines of 32 AMD EPYC threads (family 25), with new seeds.

## The machine

`tools/speed/machine.c` at `71a653f5`, three runs. Each figure is the median thread's ns for a step.

| Threads | Arithmetic | Overlapped random reads, small pages | The same, huge pages |
|---|---|---|---|
| 1 | 0.55 to 0.56 | 15.2 to 15.7 | 10.2 to 10.3 |
| 16 | 0.56 to 0.62 | 15.6 to 15.9 | 12.7 to 14.9 |
| 16, beside 16 that only spin with `pause` | 0.75 to 0.85 | | |
| 24 | 0.57 to 0.73 | | |
| 32 | 0.92 to 0.94 | | 22 to 24 |

So the 32 share cores. The same work takes up to 1.3 times as long with 24 running, which is about a lab's peak, and 1.7 times with all. A thread that spins slows others, though it is not counted as busy.
Page tables were a wrong guess: a delivery makes one random read, and huge pages save it 1 to 5 ns. The 110 ns were also measured on the faster family 26, so part of the gap is no gap.
[A later try](pages-and-pauses.md) found that huge pages do matter.

## Method

Runs differ by more than most changes gain. So `tools/speed/knobs.py` at `71a653f5` compares within one run of `open.toml`. Constants change each second, in all processes at once, and a fit over 54 s of the peak
gives each one's effect. A JVM option goes to one of two twin workers, which replay the same strategies. The first 4 s of the peak are left out, so **nothing here shows what a change costs at the open or in a fault**.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| CPU seconds withheld by the host | 882 | 298 | 238 | 118 | 95 | 0.5 |
| Verdict | Failed | Failed | Passed | Passed | Passed | Passed |
| Intents expired | 14,754 | 1,729 | 0 | 0 | 0 | 0 |
| p99, ms | never sent | never sent | 61 | 16 | 16 | 5.7 |
| Emitters moved | 630 | 248 | 961 | 198 | 44 | 0 |

## Options

A worker's busy time in lanes and pool, over its twin's.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| **The JVM's usual trap limits,** not 0 | 0.83 | 0.84 | 0.84 | 0.75 | 0.90 | 0.76 |
| Its usual inlining | 0.97 | 1.05 | 1.16 | 1.19 | 0.88 | 1.24 |
| Both, and type speculation | 0.75 | 0.92 | 0.88 | 0.97 | 0.79 | 0.81 |
| `madvise` for huge pages | 0.91 | 0.98 | 1.11 | 1.00 | 0.92 | 1.23 |

Compiling every branch, so that [no code is discarded at the open](warm-code.md), has a lasting price. Without it a worker took about a sixth less, and less in all twelve pairs.
No pair was left alike as a control, and the other two rows suggest that twins differ by up to a fifth anyway. In run 6 the four unchanged emitters were 0.53, 0.54, 0.63 and 0.68 busy.
Some JVMs may settle on worse code than others.

## Constants

Each change by itself, in run 6, the only quiet one. A second's figures scatter by 0.4 cores for emitters and for standbys, 0.08 for the log and 0.11 ms at p50. An effect's error is about a third of that.
No effect on p99 stands out from the noise.

| Change | Emitters, cores | Standbys | Pool | Log lanes | p50, ms |
|---|---|---|---|---|---|
| None | 5.01 | 5.59 | 0.04 | 2.05 | 3.20 |
| Standbys served every 3 ms, not 1 | -0.14 | **-0.43** | -0.01 | **-0.09** | -0.03 |
| Every 6 ms | -0.21 | **-0.62** | 0 | **-0.12** | -0.04 |
| Emitters served at most every 0.6 ms | -0.30 | +0.12 | +0.08 | -0.08 | **+0.38** |
| 400 pauses between looks, not 64 | -0.06 | -0.10 | -0.02 | -0.04 | +0.05 |
| [No hold of a batch](log-lane.md) | -0.06 | -0.14 | -0.02 | **+0.34** | +0.08 |
| Emitters share work from 0.15 ms, not 0.4 | +0.03 | +0.04 | **+0.17** | +0.04 | -0.03 |
| From 1.5 ms | +0.20 | +0.14 | -0.03 | +0.06 | +0.02 |
| Batches of turns of 80 µs, not 30 | -0.16 | -0.11 | -0.02 | -0.01 | +0.01 |
| 32 hints at a time, not 128 | -0.03 | 0 | +0.01 | -0.05 | -0.01 |
| A turn goes to the pool from 0.6 ms, not 0.15 | +0.04 | -0.01 | -0.01 | 0 | 0 |

Runs 4 and 5 agree on the hold (0.38 and 0.46 cores) and on standbys at 6 ms (0.46 and 0.32). At 3 ms they show only 0.15 and 0.08.
In those two, sharing work only from 1.5 ms took 0.6 cores off the pool and 0.6 to 0.7 ms off p50. So calling for help seems to hurt when cores are short, though run 2's p50 says otherwise.

I expected much more of fuller rounds. A sixth of the frames saves a standby only a ninth of its time, so a worker's cost lies in each delivery. All these gains together would leave about 12 cores.

## Do emitters move more since batches are held?

That is not shown. Before the fault in `site-loss.toml`, `83a2ecc1`, which holds nothing, moved 77, 0 and 216, and `591e48eb` moved 260, 0 and 0.
In `open.toml`, `d0432f56` moved none in three runs, and `70a36002` moved 0, 0 and 98. The 98 came in a quiet run whose longest wait was 13 ms, and their reason was not recorded.
Other runs, of old code and new, show emitters going home seconds after the deployment, so a late return could count as a move.

In those runs of `site-loss.toml` (6 s of calm, 13 s of the peak, North killed at 14 s), all passed and nothing expired.

| | `83a2ecc1` | `591e48eb` |
|---|---|---|
| CPU seconds withheld | 14.6, 4.5, 5.7 | 10.6, 0.4, 2.9 |
| The run's longest wait, ms | 79, 169, 114 | 218, 67, 111 |
| p99 before the fault | 22.5, 12.8, 28.7 | 62.9, 5.1, 6.7 |
| p99 with North down | 22.0, 21.5, 21.3 | 21.1, 20.8, 21.3 |
