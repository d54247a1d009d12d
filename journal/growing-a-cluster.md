# Changing a running cluster's settings and lanes

## The problem

`failure_timeout`, `segment_size`, `leaders`, the lanes and the log nodes were fixed when a cluster was made. A firm that outgrew them had to restore a backup into a new cluster, and leave its history behind.

## The failure timeout

Only one thing that is safe rested on all nodes having the same timeout. A new leader waited one lease of **its own** length for the leases of the last.
Workers already took each lease's length from its confirmation, and longer leases were already logged. So a leader now logs its usual length too, once, and its successor waits for the greater of the two.
Without that, a leader at 300 ms replaced a holder with a lease of 1 s after 674 ms (the mutant `USUAL_LEASE_UNLOGGED`).

The rest is pace. A node beats ten times and renews four times in a timeout, so a peer with a much shorter one takes it for dead.

| Option | Verdict |
|---|---|
| A logged setting that every node takes up at once | Not built. About 40 classes derive their times when they are made, and the witness and the desks read no entries. |
| Peers tell each other their timeouts, and keep the quicker pace | Not built. It needs a change in five protocols, for something that a firm does once. |
| Always keep the default's pace | Not built. Clusters with a long timeout are on small machines, and would wake 25 times as often. |
| **A factor of two for each round of restarts** | Chosen. In the simulator, 23 seeds went from 100 to 200 ms and back, with other segments and leaders too. No order waited 100 ms. |

## Lanes

Four things were computed from the number of lanes, and would have moved when it grew.

| What | Now |
|---|---|
| The log node of a lane | The founding lanes keep the formula. The topology lists how many lanes each later log node brought. |
| The gateway's log, which followed the last lane | It has the number 62, which no lane can have. That also ended a marker file that told readers which log it was. |
| Ports | What has no place in the founding rows gets the next free port, and keeps it. |
| The length of a stream's cursor | A shorter one reads the new lanes from their start. An open stream ends, and its reader resumes. |

**New lanes go only on new log nodes, and old nodes learn of them by a restart.** Starting a lane inside a running process was the first plan. But a log node's heap and cores are sized by its lanes,
and the witness, the allotter, the probes between sites and the gateway would each have needed a way to grow. A restart in maintenance is already the way to change anything else. Its cost is that every worker reloads its state.

A new lane has missed every order that was given to all. It takes them from lane 0 when a name is first claimed for it, and not by a command of its own, which an operator could forget.
Three traps were found by reading:

- A lane that starts in the middle of a day asks for reports that the gateway has dropped, and a gap in the reports halts a lane. One that has never had a strategy now passes over it.
- A restarted gateway keeps reports for the new lanes, and stops orders at 100,000. So a log node may not enter maintenance before they have begun.
- A desk with the old file would have confirmed a halt of all that missed the new lanes. Log nodes now name their number of lanes in the answer.

## A strategy changes lanes

| Option | Verdict |
|---|---|
| Keep its number, and copy its whole memory | Order IDs and epochs are positions of one log, and a venue requires both to rise for each number. The new log may be shorter. |
| Let the new lane's workers fetch a snapshot | A rebuild, a lost disk and `replay` would all need a file that no log names. |
| Retire it, and use `restore` | It loses realized profit, exact costs, restraints and its name. |
| **A successor under a new number, which starts from a data set** | Chosen. Data sets are already stored at both sites, checked, archived and replayed. |

The steps are `Leave`, `Left`, `Arrive` and `Vacate`, in `LaneChange`. All that can be refused, a trial start included, comes before `Left`, and only until then can the move be called off.
So the two can never both run. The old replicas keep their state until both new ones have a trusted snapshot, so a repeat can always fetch it again. So for a while both hold the same books.
Listings first showed them twice, and now leave the older out. A group's limit is charged for both: charging neither would have freed it.

The old record stays, as a retired strategy with empty books that listings leave out. Removing it was tempting, but a dozen passes over a lane's strategies assume that the list only grows, and a late bust needs somewhere to go.

At first a strategy with linked orders that had not ended even was refused. Nearly every hedger has some, so their table now goes along, with IDs that count from 1.
A strategy that had been freed from a halt of all was halted again on arrival, like any new deployment. Its exemptions now go along too.

On a busy machine a small strategy took 3.1 s, most of it waiting for checkpoints. One with 500 MB of state in use took 44 s at the default `snapshot_rate`, which paces the upload and the first snapshots.

## Open

- A lane cannot leave its log node or be removed, and `rebalance` does not change lanes.
- A bust from before the move is booked to the old record, with an alarm. The successor does not hear of it.
