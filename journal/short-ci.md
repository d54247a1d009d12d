# One build and one queue for CI

**Problem.** CI took 35 minutes on 32 cores. Maven ran 26 modules in turn, six test classes at a time, and the product was built four times. The tests need only about 7,700 s of CPU, or four minutes of 32 cores.

| Option | Result |
|---|---|
| `mvn -T verify` | Not built. A module's tests hold up the modules that depend on it, so the command's tests would wait for the simulator's. |
| One Maven call for each test class | Not built. Maven's start would cost about 3 s for each of 300 classes. |
| Let tests that harm no node share a cluster | Not built. It would change the tests, and the time was reached without it. |
| **Build once, then run each class under JUnit's console launcher** | Chosen. |

A job that starts real processes is pinned to three cores, so that no cluster's start starves another. Such a job mostly waits. The simulated tests, seeds and mutants run beside them at the lowest
priority, on whatever is idle. The longest jobs start first, by the times of an earlier run. The mutants no longer rerun their tests on the real code, since the queue does that.

The audit and the demo still run alone. The audit's 21 scenarios with a long timeout now get four cores each, and its eight with the default timeout keep eight.

| Seconds | Build | Tests, seeds, mutants | Release, drills | Audit | Demo | All |
|---|---|---|---|---|---|---|
| With other work on the machine, at a load of up to 150 | 141 | 412 | 54 | 326 | 48 | 982 |
| `0983099c` in a fresh clone, with little else running | 110 | 340 | 74 | 341 | 41 | 905 |
| `a02b5074` likewise, with the parallel collector for Maven. [One audit run failed](report-watermark.md). | | | | | | 836 |

The audit is now the longest step, and mostly waits for its scenarios to play.

**What the new order showed.** Three tests failed now and then, and each had a cause.

| Test | Cause | Cure |
|---|---|---|
| `RestoreTest` | A fault of the product. `snapshot` was forgotten by a replica that was still loading. | The wish now stands until it has loaded. |
| `AccessTest` | It used a connection again just as the desk closed it for being idle. | Those requests come before the long wait. |
| The drill `recovery` | Prometheus drew a port of the cluster that had yet to start. | A drill holds its block of ports. |

`bench.MainTest` also failed once, at a load of 165, when Aeron's client saw no failover in time. That was not traced further.

**Wrong guess.** Maven's quiet mode hides the warnings that `-Werror` turns into a failure. The build's output is now kept, and shown if it fails.

## Back to 15 minutes

With the tests of the new features, `78fbec03` took 1,112 s: 126 for the build, 500 for the tests, 124 for the release and 360 for the audit and the demo.

| Idea | Measured, on a busy machine | Verdict |
|---|---|---|
| The simulator's test classes share a JVM, and run on its threads | Eight classes took 681 s of CPU apart and 273 together, at loads of 200 and 74. Each JVM had compiled the whole simulator anew. Together they all take 2,500 s in three JVMs. | Chosen. The seeds share one JVM too. The fuzzers keep their own, since they cap a seed's time. |
| Lint is a job of the queue, in a copy of the tree | The build without it takes 39 s. Lint costs 690 s of CPU wherever it runs, but on few cores, which left the others idle. | Chosen, though it compiles everything a second time. |
| A class-data archive for the nodes of tests | Starting a cluster takes 23 s of CPU, of which 8 are the main threads' class loading. That is about 25 s of the whole run. | Not built. Workers would need an archive of their own. |
| Simulated tests beside the audit | | Not tried. The audit judges delays. |

With the first two, `76e9875a` took 999 s, and four of its jobs [failed](bugs/handovers-that-came-back.md). The tests on real processes ended 150 s before the simulated ones, and the release then used a third of the cores.
So the release's checks now follow those tests at once, beside the seeds. `LabTest` became four classes, which take 39 s in place of 106. Lint without the optimizing compiler costs 390 s of CPU.

`de957c56` then passed in a fresh clone in 898 s. Lint ended 31 s after all else, so it now has cores of its own. A run takes 20,000 s of CPU, which is 625 s on 32 cores, so new tests have little room.

## On 8 cores

CI's machine shrank from 32 cores to 8, with 32 GiB and 90 minutes. A run of `cef51b42` then took 66 minutes and 25,900 s of CPU, and failed: five simulators with no cap on their heaps held 23 GB, and the kernel killed one.
Below 16 cores it also ran no mutant and left out nine of the audit's scenarios, and said neither.

| Change | Measured |
|---|---|
| Every test JVM has a cap, and a patient job waits until its heap fits in 17 GB | The machine used at most 28.5 GB in a run in which lint, then uncapped, held 6. Lint now gets 4. |
| A simulated module's classes share one JVM | The gateway's take 487 s of CPU. |
| All the simulator's classes share one | Up to 6.7 GB were live after a full collection, when several heavy classes ran at once. So it gets 11. |
| Lint and classes under 12 s take no cluster's slot | The cores were never idle in the first 30 minutes. |
| The test JVMs of `cli` have the quick compiler alone | `ApplyOrderTest` took 60 to 66 s of CPU, where it took 70 to 72, in five runs on quiet cores. |
| The mutants are hunted from 8 cores on | About 950 s of CPU more, by an earlier run. |

Two runs had three clusters at a time, on two or three cores each. That gains little where CPU is the limit, and in the second [two races showed](bugs/two-races-on-crowded-cores.md). So two clusters run at a time again, on four cores each. No whole run has had that schedule with the other changes.

The runs of `ApplyOrderTest` also tried other options for the nodes. No pre-touching, no huge pages, the usual compile thresholds, the usual alignment and the serial collector each changed nothing beyond the noise of 5%. Thresholds of four times the usual cost 8% more.
A class-data archive for the nodes took a worker's start from 4.7 to 3.9 s of CPU, in one run. It needs a training run, two archives and another order of the class path, and would save about two minutes. It was not built.

At `36052c326` the tests before the audit took 51 minutes and 23,700 s of CPU, in at most 26.3 GB. So a whole run takes about 65 minutes. The simulator's one job took 3,660 s of CPU and 50 minutes, against a guard of 80.

**What limits it.** A cluster's start costs 40 s of CPU, and the `cli` tests are mostly starts. `FirmOverDaysTest` alone takes 1,900 s.
A run is bound by CPU, so no schedule gets it to 45 minutes. That needs fewer starts, by tests that share a cluster.

`--large` runs the whole short audit on 32 cores, and fails if a run was not judged.

The failures that came only now and then had causes in the product: [silence taken for position 0](bugs/silence-was-taken-for-position-zero.md), [commands that met a change of lanes](bugs/commands-met-a-change-of-lanes.md),
[a halt's lost record](bugs/a-slow-disk-lost-a-halts-outcome.md) and [a lagging clock](bugs/a-lagging-clock-made-fix-data-late.md). One was [the audit's](bugs/a-restatement-passed-for-a-replace.md).
`LocalCluster.signal` now waits until every thread has stopped, since `kill -STOP` returns before that.
