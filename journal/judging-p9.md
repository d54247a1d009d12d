# Judging P9

## Problem

With the link from a log node to its worker 60 ms slower, half the strategies sent nothing for 10 s, and the lab printed
"every promise held". P1 to P8 are all kept by a cluster that cancels everything. The audit asked for one fresh order from 4 s
into a fault, and its only slow link was 700 ms slow, far above the band of 45 to 150 ms in which leases never became valid.

P9 has a premise: some site is healthy and reaches the exchange and another member "in good time". The work is in deciding,
for each intent, whether that was so.

## Options

| Judge | Why not, or why |
|---|---|
| No intent may expire in a run with one fault | Says nothing about the random runs, which have 3 to 9 overlapping faults. Wrong when the one fault is the exchange's. |
| Each strategy sends at least once a second | What the audit had, with other figures. A cluster that loses 90% of its intents passes. |
| Believe the status: an intent may expire while it says "not trading" | The product would grade itself. A cluster that stops and says so would pass. |
| **Work out each way's time from the recorded faults** | Chosen. A way is the exchange, one site and one other member. Faults add to its time or close it. |

On the case above the chosen judge finds 512 of 6,400 intents missed beside a healthy way, and four outages that the status never
showed.

**"In good time" is 250 ms for the whole way.** It must cover a witness 150 ms away and a feed that is 202 ms late at both
sites, and leave the default age limit of 500 ms room for a failover.

**When does a part that was sick count again?** Catching up takes from milliseconds to minutes, so no fixed time fits a scenario
that the judge has never seen. The lab believes the nodes: 1 s after none says that it is loading, recovering or late. That is
the one place where the product's word counts, and a node that never says so breaks P6. The audit's scenarios are all small, so it
uses a fixed 7 s and believes nobody.

**A long failure timeout.** On 2 cores the lab sets 500 ms, which is the default age limit, so any failover costs intents. Failing
every such run would say nothing. Skipping P9 there would hide a stall of 10 s. So an intent near a fault's start or end is owed only if
its age limit leaves four timeouts, and all others are owed as usual. With the defaults nothing is excused.

## An overloaded run passed

With 5,000,000 ticks a second and no fault, half of all intents expired and the last line still read "PASS: every promise held". Each was excused for waits for a core or for slow code,
and only the sentence under P9 hinted at it. Counting those intents on the last line would be honest, but a script reads the exit code. So the line counts them, and in a run with no fault nothing
excuses an expiry. Refusing the excuses in every run was rejected: on 2 cores a failover's JVM start starves the others, and P9 would then measure the machine.

## A FIX login

One site has the socket, so its loss stops every way until the other has logged on. Excusing whatever lies between a logout and the next logon would let the product grade itself.
The excuse has fixed lengths instead, and is given only if the fault struck the site that the venue's record names as the holder.

## A starved machine

P9 is the first promise about speed, and tests must pass on 2 cores. There `lagging-standby` broke it in 2 of 4 runs, and one of the
audit's short scenarios lost 178 intents. On 8 cores, five operators starting a JVM for each command did the same.

| Option | Verdict |
|---|---|
| Leave P9 out of the exit code on small machines | It would hide a stall of 10 s wherever CI runs. |
| Raise the scenarios' age limits | Changes the fault tests, and users' own scenarios would still fail. |
| A thread that sleeps and measures how late it wakes | Not built. The scheduler favours sleepers, so it would miss a busy thread that gets a third of a core. |
| **Read how long each thread waited for a core** | Chosen. Linux counts it in `/proc/PID/task/*/schedstat`. |

A cluster that stalls by itself is idle, and so waits for no core. One starved site is just one sick part, and excuses nothing. The verdict says how many
intents were excused.

## The sweep

- **A fresh cluster for each case.** Playing six levels in one run is three times cheaper. But a cluster that backs off from a
  sick part is still away from it when the next level begins, so only the first level would test anything.
- **Slow processes are stopped and continued** (`stutter`). The older `slow` multiplies a worker's replay only, and cannot make a log node or the
  witness slow. Listing each pause as a fault would need 500 of them for 5 s at 5 ms.
- **Hiccups follow from the clock and a seed,** inside the shaper. Timing them from the lab would have made a hiccup of 5 ms as long as
  the lab's own scheduling delay.
- **The best way is a round trip.** With only one direction between the sites slow, a lane could in theory still commit in
  2 ms along the other. The promise speaks of reaching a member, so the sweep compares with the best way whose both directions work.
- **The machine's own p99 is taken off.** It is measured in the same run, before the onset, and printed beside each result.
- **CI asks for no speed.** Its three cases are slow by 0.4 to 3 s, with an age limit of 5 s, and only P9 itself is judged.

## Wrong at first

- A late feed was counted twice, once to the log node and once to the worker, so the 202 ms case seemed to have no healthy way.
  Links that carry side by side now count by the slowest.
- A log node that was recovering listed no strategies, so "all of them trade" was true, and the lab blamed the status for it.
- The exchange was not among the nodes that must catch up, so a way counted as open while its JVM was still starting.
- P7's judges excused any order around a pause: the lab's if its cause lay in the pause's first 100 ms, the audit's always.
  A worker whose clock stood still sent 15 orders that were 3 s old, and the lab said "P7 held". A stopped sender now excuses
  only orders caused up to 10 ms after its stop.
