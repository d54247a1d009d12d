# TS2, TS3: the random seeds asked too little

Found by a review. The seeds held with an emitter that cancelled every ordinary order. They healed every fault before they asked for progress, their
log disks were endless, their archives never rotted or turned read-only, and their clocks drifted by a hundredth of what the fault model allows.

**Fix.** After the faults a trial opens the market again, and requires ticks, orders and a status that shows them. One seed in three keeps one fault while it does so. One in four has
small log disks. Archives turn read-only, fail their reads and rot. Clocks run up to 10% apart. A log member that
stops for lack of room fails the seed.

**Test.** The seeds catch each of these mutants.

| Mutant | Needs | First seed that caught it |
|---|---|---|
| `EVERY_ORDER_STALE` | orders after the faults | 1 |
| `WITNESS_NEVER_FED` | a lasting fault | 3 |
| `START_NEEDS_THE_ARCHIVE` | an archive that fails | 4 |
| `FULL_DISK_IS_FATAL` | the check on full disks | 11 |
| `DRIFT_TAKEN_FOR_A_STANDSTILL` | full drift | 62 |
| `NO_ARCHIVING_PAST_THE_FLOOR` | small disks and a lasting fault | 454 |

**What the new seeds found.**

| | Told in |
|---|---|
| A full witness did not name `site-gone` for a site that stored nothing or was cut off, and could wait for good after a reboot. | [NC1, NC2](nc1-nc2-freeing-the-witness.md) |
| A site that filled its own disk had no room for the summary that would let it trim. | [Its own page](no-room-for-the-summary.md) |
| A log node could not start while its archive failed reads, and a jar that both sites had failed to read once counted as lost for good. | Mended with G4 |

Of seeds 1 to 7,000, one still fails. In 5548 a site's syncs take 0.9 s for good, and a witness quota of 68 KiB holds less log than gathers meanwhile. Orders expire, and the status says to give
the witness more room, which the simulated operator cannot do.

**Cost.** A seed takes about twice as long. The history is not read back from the files in seeds in which both archives ailed. Faults of memory have [their own page](ts3-memory-in-the-seeds.md).
