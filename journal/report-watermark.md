# Books and exports go by the exchange's reports, not by log time

## Problem

With the log nodes' way to the exchange 2 s slow, positions that were 4 s old showed an age of 67 ms, and an export lacked 97 fills and passed for whole (Z14).
A poller of fills missed 2,503 of 6,443, because each lane ended at its own time (Z15). Both have one root: nothing knew how much of the report stream a log holds.
Log time cannot say. The feed advances it, and it now goes on with no input at all.

## Options

| Option | Against |
|---|---|
| The time of the last logged report | A quiet market looks late. |
| The round trip of the log node's pings | It misses an exchange that holds reports back, and a backlog that waits for credit. |
| A time in each `Clock` entry | It changes the commonest stored entry, and the trail keeps no clocks. |
| Cut all lanes at one report number | The number means nothing to a client, and gives no age. |
| **Wait for the log to reach a heartbeat** | It can overstate lateness up to twice, since one heartbeat is awaited at a time. |

Only the last was built. A heartbeat of the report stream says that no later report is older than its time. Once the committed log has passed its number, the log holds everything before that
time (`ReportWatch`). Both log nodes hear heartbeats, so it needs no leader, no entry and no queue. A lane whose market is closed and that has no open order awaits nothing, and goes by log time.

## What was wrong on the way

- The exchange's heartbeats did not keep that promise. They bore the present time while reports waited for the disk or for `report_delay`. They now bear the time of the oldest unpublished entry. A gateway must do the same.
- A log node's files trail its memory by a batch. So the status also gives the position of the last report, and an export waits for the files to reach it, or names no end.
- The first version named an end before the request's own start when the poller changed to a desk that was behind. The audit's poller got 2 s of fills twice. The end now lies within the times asked for.
- The first version counted lateness as of the last survey. Reports that stopped after it made books 0.5 s older than they said. A listing's age is now at least that of its survey's word on the reports.
- That word left out how long the lane's own time had stood still. When the exchange came back, log time leapt ahead of its reports, and with a survey from the outage, books that were 7 s old gave 659 ms.
  The audit's `kill-exchange` showed it in one of three runs. `Survey.behindNs` now counts both.

## A worker that has never heard the venue

At a FIX venue, an isolated site gave ages of 593 and 933 ms for rows that were 5 s old (AGE; audit `--fix --operated 960304..960304`). The first guess was that the worker took the present, or the watermark,
from a gateway member with no majority. The code says otherwise: such a member sends neither echoes nor heartbeats. In that run the only live worker had restarted just before the cut, and its rows stayed "0.3 s old" for seconds.
Before its first echo, a worker gave its bare monotonic clock as the venue's. The age then fell back on the lane's time, which stands still in a cut-off site. The run does not record echoes, so that this worker had none is inferred.
The simulator shows the same with no FIX at all: a worker restarted in a site that had been cut off for 5 s gave an age of 0 (`LateReportsTest`).

| Option | Against |
|---|---|
| The lane's time, plus the time since the worker heard it | A worker that starts late in the cut takes an old time for a new one. |
| The clock of another worker in the survey | There may be none, as in that run. |
| An age of "unknown" | It changes the API, and says less. |
| **The wall clock, until the first echo** | It is as wrong as that clock. One that is ahead overstates the age. One that is behind understates it, but the lane's time still bounds that. |

Both the gateway's clock and the simulated exchange's start from the wall clock. Only ages and the lag in the status use the fallback. No order or lease does. The audit's scenario was not run again.

## The watermark by position

Only a log node's memory knew how late the reports were, and only for the end of its log. The desk added that to each replica's lag. A replica at an earlier position, or one whose log node was gone,
was not charged with how late they were at its own position. In the audit's `--fix --seeds 960202..960202`, a stated age fell from 2,473 to 902 ms when the log node died. Each of the last two mends above had added one more term to that sum.

| Option | Against |
|---|---|
| The log node tells workers pairs of position and time | A restart of both forgets them, and a replica that was loaded from a snapshot has none. |
| A time in each `Clock` entry | A hashed write for every replica, 200 times a second. |
| **An entry only while reports are late** | Every age of an open market has 50 ms added, the lateness that goes unsaid. |

The leader logs `ReportsLate` before any entry that would take a replica's time over 50 ms past the watermark, again for each 50 ms that the watermark moves, and once when it has drawn level.
The replica keeps that time in its state, so snapshots have it. Its age is the exchange's clock less `Replica.reportedNs`, and the desk adds nothing of its survey. A new leader states what it knows in any case,
and a replica keeps the later of the two times, so the lane's own state needs no copy. A replica with a closed market and no order awaits nothing. `LateReportsTest` and, through a real desk, `SilentWorkerTest` guard it.

A replica with no log time yet counted as current, as befits one that was just deployed. But one that is rebuilt from an old deployment looks the same, and the audit saw two such pass for flat.
Its age is now unknown unless the lane's leader has no time either. Listings then take the twin's books, or name the gap. That audit run was not repeated.

## Left

An intent that is cancelled unsent bears its emitter's time, and can be logged after an export has passed it. Exports from files name no end.
