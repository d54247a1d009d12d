# Bugs found by the audit

The audit runs faults on real processes and demands progress *during* a fault, not only after it. It has found no lost,
repeated, reordered or stale order. Each of the first three bugs stopped trading under faults that the cluster should ride out. The lab's checker and the
simulator had passed them, because both judge progress only once the faults have ended.

| Commit | Set | Passed | Worst resumption in a random run |
|---|---|---|---|
| `6972682`, with the fixes below | systematic, and seeds 1..200 | 400 of 400 | 4.53 s |
| `bd9ad54` | the same | 400 of 400 | 4.72 s |
| `bd9ad54` | seeds 201..300, run for the first time | 100 of 100 | 5.58 s, seed 275 |

## A leader with slow or deaf inputs kept its lane

**Symptom.** In 12 of the first 166 systematic runs, one lane's strategies stopped for the whole 6 s of the fault. Four
runs cut a log node's link one way, toward the exchange. Eight delayed that link by 700 ms in one direction.

**Cause.** A log node counted as fit while the exchange's heartbeats arrived. Under the one-way cut they did, but the
node's credit never reached the exchange, so items stopped. Under the delay, every tick was stale on arrival, or credit
came too slowly. No worker looked late either: lag is measured against log time, which was just as late.

**Fix.** The log node pings on both streams, and is unfit while an echo takes over two failure timeouts. Comparing
heartbeat times with the local clock would have seen only one direction, and checking for a backlog would have blamed a
new leader that is catching up. Neither was built. Test: `PartialFaultsTest`.

## The tie-break chose a site that could not trade

**Symptom.** With the sites cut apart, and North's worker dead or cut off from the exchange, nothing traded: 4 of 20
`split-*` runs. The same faults at South passed, since a tie goes to North.

**Cause.** The witness weighed only the log nodes' inputs and disks.

**Fix.** A log node says in its heartbeat whether its workers could emit for every strategy, and the witness prefers such
a site. The node goes by the leases that its workers ask for, because the losing site commits none. This is a flag of
its own, not part of being fit: otherwise each worker's death would also move a lane, and a new leader starts the wait
for the dead worker's lease afresh. Test: `h15SplitGoesToTheSiteWhoseWorkersReachTheExchange`.

## Declaring a site gone could not free a full witness

**Symptom.** North was dead and the witness at its quota. The operator declared North gone, and trading stayed paused
until North returned (`quota-gone-north`).

**Cause.** The operator's client told one lane at a time, and waited for each to commit. Lane 0 freed its share, but
lane 1's backlog took that space before lane 0's entry was stored. So lane 0 never confirmed, and lane 1 was never told.

**Fix.** The client asks all lanes at once. Test: `aLaneThatWaitsForAnotherDoesNotKeepACommandFromIt`.

## A fault of the checker

It first counted an order as sent while cut off if the earliest time at which it could have left lay in that span. An
emitter that woke from a pause and sent a fresh order was thus charged with the pause. Random seed 154 failed P5 with
3.42 s, though its record has no order from that site between the pause's start and end. The order must now also have
arrived within the span.

## Not a bug: a starved machine

Random seed 76 once missed the 7 s limit for resuming, by 0.3 s. It kills both twins of half the strategies. Three labs
shared 8 cores at a load average of about 30. The worker with good snapshots took 3 s to start its JVM and 3 s to replay,
moving forward in every sample. The limit and the scenario stand; the runner's default is one lab for 4 cores.

## A command confirmed what was no longer so

**Symptom.** Operated seeds 1088 and 1096: `set` exited with 0 and "needs no change, and is as asked", though a later change had set
another limit. In 1096 the view was five changes old. `pause` could likewise have called a trading strategy paused.

**Cause.** A command took the more advanced of the log nodes that answered. One was dead and the other cut off. A real change from such a
view is refused by its number, but a command that finds nothing to do logs nothing, so nothing checked it.

**Fix.** A command first has the leader commit one more entry, and then reads from that node. A command with no entries used to be confirmed
at the leader's last position, which a deposed leader may already have; it now waits for the next. Tests:
`aChangeNeverStartsFromTheViewOfALogNodeThatIsCutOff`, `leaderThatWasDeposedInItsSleepDoesNotConfirmThatItLeads`.

## A lane skipped a day behind a deployment

**Symptom.** Simulator seed 709086: a lane's log held a deployment, and then the open of day 2 with no day 1.

**Cause.** A lane with no strategy starts on the present day. The leader asked its committed state, and the deployment was only appended.
No order could have been lost, since no grant precedes that commit, but the log broke the stated rule.

**Fix.** An appended deployment counts too. Test: `aDeploymentThatIsNotYetCommittedKeepsALaneFromSkippingDays`.

## Checks that had stopped checking

- When risk limits came, the probes' orders passed the default notional limit. All would have been denied, and the check of changes would
  have passed with nothing to judge. The probes now have the highest limit, and the summary counts their orders.
- The lab knew only the halts and strategies of its scenario. It now takes both from the cluster.

## Not bugs: three runs on saturated machines

The limits and scenarios stand. In the first two, two labs shared 8 cores, and leases ran out with no fault in force.

- `halted-south-as-minority-then-reboot` broke the lab's limit of 3 s for a halt to spread, by 0.25 s. That counts from the last fault's end,
  and South's log node took 3.5 s to start. The log had the halt 0.7 s after it listened.
- `maintained-north.log2` cancelled one intent, 3 s after the maintenance had ended. A probe that is slow on purpose lagged in a burst, and
  was handed to its twin while reports came 200 ms late.
- Operated seed 1258: a slow probe missed the 7 s for resuming by about 0.2 s. Both its twins restarted among six JVMs on 8 cores, which took over 3 s
  to listen, and it then had 10 s of log to replay.

## Seeds outside the fault model

The simulator must lose no second copy before the first is mended, and took a node as mended too early in two ways. No seed lost an intent.
The fault model now spells out both cases, and the simulator keeps to them. The product is unchanged.
(The second was a fault of the product after all. It is mended, and that rule is undone: see [retention](../retention.md).)

- Seed 820691: South's log served with a damaged first segment that it had reported and not yet fetched. Then North's was wiped, and could
  never catch up.
- Seed 808162: South was back from being declared gone, and its only trusted snapshot lay below the trimmed log. Then its twin was wiped, and
  waited for good while South traded. Comparing with the log's sampled start was not enough (seeds 820062 and 822073): the trusted snapshot
  must be from after the return. In these seeds that was under a second away.

## The checker compared two clocks

Operated seed 1166 seemed to send 1,484 orders under halts. The exchange's wall clock had jumped 2 s, and was put right 0.1 s before the exchange was
killed. It came back 2 s behind the operators' clock, as its rule for an unsure reading allows. The order named stood behind the lifting in the log.
The checker now also asks whether an order's position was committed before the lifting began.

## Unconfirmed: five late resumptions on an overloaded machine

On `ed847e0`, with a load average of 85 to 145 on 32 cores. No other check failed. These look like starvation, but none was repeated with cores to spare.

| Run | What the record shows |
|---|---|
| `kill-exchange` | The exchange took over 5 s to listen again. |
| Operated 2003 | A slow probe lagged at both sites, also before the restart, and all its later intents expired. |
| Operated 2011 | The last fault restarted the exchange, and trading resumed after 9.2 s. Earlier restarts took 4.5 s. |
| Operated 2013 | Restarts took 5 to 8.6 s. Lanes then kept losing their leaders, so the last lifting was confirmed only after the close. |
| Operated 2015 | The last restart took 4.5 s, and a slow probe was still silent at the close. |
