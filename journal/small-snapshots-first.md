# Small snapshots are fetched first

**Problem.** After a worker lost its disk, 50 small strategies had no standby for 47 s, behind one of 2 GB in their lane. Fetches went in turn, at `snapshot_rate` divided by all lanes.

| Option | Verdict |
|---|---|
| Sort the queue | The large one may have begun before the others are asked for. |
| One window each, in turn | Snapshots of one size would all end last. |
| **Park a download while a shorter one waits** | Chosen. Every request stands alone, so it resumes at no cost. |

A download first takes the pieces that it has asked for, so none is sent twice. It also gets a window after each restore that finds nothing, since those are repeated without end.
A worker's lanes share one pace for sending. Writing keeps its share for each lane, since that runs beside the ticks all day.

**Result.** One run on real processes, at a tenth of the first run's ticks: the small ones were loaded 5.9 s after the restart, and all were ready after 26 s.

**What went wrong.** The simulator kept the shared pace through a worker's reboot, which set the clock back, so that worker never sent a snapshot again. A real process was not affected.
