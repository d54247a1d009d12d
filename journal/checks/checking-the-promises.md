# Checking every promise on real processes

A model that wrote none of the code built a check of its own for [the promises](../../testing/promises.md). It plays up to 22 runs on fresh seeds, several at a time, with every node as a process.
Some draw faults at random and others follow an operator's story, while operators work at both desks. Its checker reads the exchange's journal, and compares the orders, positions, exports and status with it, also during faults.

| Run | Broken |
|---|---|
| Before any fix, with an earlier form of the check | 43 promises |
| Halfway | B11 and P5 (NC6, NC12), S4 (EM6), T6 (OP1), T7 (NC14), and T5 by a mistake in the checker |
| At "Tell the operator how to free a full witness in a split", seed 488703, 15 runs | B11, S8, P9, S5, S7, T2 |
| At "Say when a small witness lets intents expire", seed 389280, 16 runs | T2, which [was examined](../bugs/t2-waiting-while-trading.md) |
| At "Record the fixes of L3, L7, D8, NC15 and NO23, and the slow site", seed 558568, 20 runs | S4, S5, S6, S7, S10, D10 |
| At "Record the rerun of NC33", seed 824138, 22 runs | B11, P5, S8, P9, S10, S13, C10, and T9 by the checker |

In the fourth, a desk twice showed strategies as halted or waiting while they traded, each time beside a starved process.
All else that the check covers held.

The third run's breaches:

| Promise | What happened | Verdict |
|---|---|---|
| B11, S8 | The choice passed from one site to the other, 3 to 6 s into a split. The lab's own P5 failed too. | A bug. [NC12's fix](../bugs/nc12-nc15-choice-and-backlog.md) came after this run. |
| P9 | A cut of 160 ms to the witness, in a long split, let 79 intents expire. | NC12 |
| S5, S7 | After all three members lost power, three probes' first fresh orders came 7.1 s after the last restart. The check allows 7 s. | Trading resumed with no operator. Starting a JVM took about 3 s of that time. |
| T2 | A desk showed a strategy as halted "while it trades steadily". | It was halted, for 0.2 s, and sent no new order meanwhile. The checker's measure of steady trading is too coarse. |

The fifth run used a form of the check that another model had extended, and a third had made stricter. Two of its 20 runs ran out of time.
All six breaches are one demand: fresh orders by a deadline after a restart, which three runs missed four times. In each, the restarted node's JVM had taken 4.5 to 7.5 s
to listen, beside the other runs. Trading resumed by itself, and nothing was lost. That was read from the records, and the runs were not repeated.

A later tester ran three labs at a time in place of four, with only the quick compiler. Restarts then took 1.6 to 4.6 s, and those six held with no deadline changed.

The sixth run's breaches:

| Promise | What happened | Verdict |
|---|---|---|
| B11, P5, S8 | After a full witness had stalled a split, the sites traded one after the other. | [NC34](../bugs/nc34-choice-after-a-standstill.md), fixed since |
| P9 | A chosen site's log node kept stalling in a split, and 191 intents expired. | [NC35](../bugs/nc35-a-stutter-in-a-split.md), fixed since |
| S10, S13 | A worker stopped on a full disk. | [NC36](../bugs/nc36-a-mark-on-a-full-disk.md), fixed since |
| C10 | A site that was handed over sent orders while its twins were paused. | NC20, open |
| T9 | `log verify` exited with 1 for the gap of a site that had been declared gone. | The answer is right. The checker allows that gap, but knew it only by the old word `DAMAGED`. |

The evidence is the sixth run's. "Held" covers only the evidence that is named, which may be a part of the promise.

| ID | Verdict | Evidence |
|---|---|---|
| B1 | held | 50 strategies of installed clusters with rising IDs and no duplicate; 49 probes of installed clusters with no number missing; 434,359 orders not resent; 299,901 numbered intents taken or reported, once; 77 probes whose last intent is accounted for |
| B2 | held | 4 spans with no majority, and no order; 1 cut-off sites silent after 3 s; 1 members back on a machine that they had left, and no order |
| B3 | held | 49 probes of installed clusters with no number missing; 299,901 numbered intents taken or reported, once; 77 probes whose last intent is accounted for |
| B4 | held | 434,359 orders against the last fence |
| B5 | held | 976 fences, each above the last or its site's repeat; 434,359 orders from the site that fenced their epoch |
| B6 | held | 50 strategies of installed clusters with rising IDs and no duplicate; 434,359 orders not resent; 434,168 orders in rising ID |
| B7 | held | 29,937 probes' own books against the fills; 77 probes' tick counts against the feed's; 12,536 stamps against the settings confirmed |
| B8 | held | 2 spans in which every free probe must trade |
| B9 | held | 1 woken emitters whose stale orders stopped at once; 1 spans in which every free probe must trade |
| B10 | held | 1 spans in which every free probe must trade |
| B11 | broken | See above. Checked: 11 splits in which the sites never traded at once; 4 splits of sound sites in which one site traded throughout |
| B12 | not checked | These runs gave no evidence. |
| P1 | held | 49 probes of installed clusters with no number missing; 42 probes whose last intent arrived; 299,901 numbered intents taken or reported, once; 34,361 probes' counts of repeated outcomes; 122 probes that heard every outcome; 77 probes whose last intent is accounted for; 11 runs by the lab's own checker |
| P2 | held | 50 strategies of installed clusters with rising IDs and no duplicate; 434,359 orders not resent; 11 runs by the lab's own checker |
| P3 | held | 50 strategies of installed clusters with rising IDs and no duplicate; 434,168 orders in rising ID; 11 runs by the lab's own checker |
| P4 | held | 22,689 positions hashed more than once; 166 pairs of twins compared; 11 runs by the lab's own checker; 1 returned workers that agree |
| P5 | broken | See above. Checked: 434,359 orders from the site that fenced their epoch; 10 splits in which the sites never traded at once; 11 runs by the lab's own checker; 1 cut-off sites silent after 3 s; 1 spans with no majority, and no order; 1 spans in which every free probe must trade |
| P6 | held | 11 runs by the lab's own checker; 1 gone sites that did not trade on their old log, whatever the command; 2 spans with no majority, and no order; 1 members back on a machine that they had left, and no order |
| P7 | held | 259,622 taken orders within their age; 11 runs by the lab's own checker; 56 late arrivals that a fault had held |
| P8 | held | 50 final books of installed clusters; 29,937 probes' own books against the fills; 2,116 final positions; 11 runs by the lab's own checker |
| P9 | broken | See above. Checked: 536 answers of installed clusters about a strategy silent for 2 s; 2,071 answers about a strategy silent for 2 s; 1,407 alerts of stopped trading during a silence; 11 runs by the lab's own checker; 3 lone sick parts with no intent lost; 7 spans in which every free probe must trade; 1 hung or read-only archives with no intent expired |
| O1 | held | 34,361 probes' counts of repeated outcomes; 122 probes that heard every outcome |
| O2 | held | 115,964 cancels and must-send orders |
| O3 | held | 33,164 linked pairs |
| O4 | held | 87,216 orders accepted on their cause's day; 7,754 probes' days; 1 days that opened after the exchange's restart |
| O5 | held | 29,937 probes' own books against the fills; 77 probes' tick counts against the feed's; 1 exchanges that forgot reports and halted the lanes |
| O6 | held | 1 commands that had to succeed; 935 orders of a strategy that presses on its limits; 902 windows of the order rate; 928 fills within the position limit |
| O7 | held | 1 runaways latched; 1 runaways silent through new limits, new code, a lifting, a failover and a blackout; 1 commands that had to succeed; 1 runaways resumed |
| O8 | held | 89 confirmed spans of reduce-only; 69 orders under reduce-only |
| O9 | held | 2 commands that had to succeed; 1 probes whose symbols kept their indexes |
| O10 | held | 2 commands that had to succeed; 5 final books of installed clusters |
| O11 | held | 1 callbacks that faulted their strategy; 1 neighbours of a change or a fault with no intent expired; 1 faulted strategies silent, with their last requests discarded; 1 commands that had to succeed; 1 faulted strategies resumed; 1 final books of installed clusters; 1 probes of installed clusters with no number missing |
| O12 | held | 1 twins that differed and were suspended; 1 neighbours of a suspended strategy with no intent expired; 1 suspended strategies silent; 1 suspended strategies that traded again once the cause was gone; 1 clusters ready after a divergence |
| S1 | held | 8 spans in which every free probe must trade; 3 sites lost just after the status allowed it; 1 sites lost; 1 log nodes lost to a failed write; 1 sites lost, with a small witness; 1 log nodes lost |
| S2 | held | 3 spans in which every free probe must trade |
| S3 | held | 1 spans in which every free probe must trade; 1 lone sick parts with no intent lost |
| S4 | held | 6 spans in which every free probe must trade |
| S5 | held | 1 clusters that started by themselves after every node was stopped; 4 spans in which every free probe must trade; 1 sites elected by a full witness |
| S6 | held | 2 spans in which every free probe must trade; 1 days that opened after the exchange's restart |
| S7 | held | 12 clusters that became safe again; 40 spans in which every free probe must trade; 11 runs that ended ready; 4 gone sites that returned and caught up; 2 destroyed sites rebuilt; 1 clusters ready after a blackout; 1 overloaded strategies that caught up; 1 handed-over sites that came back; 1 log nodes that came back after a failed write; 1 clusters ready after a divergence; 1 archives that worked again; 1 sites that returned after the survivor's archive was harmed; 1 workers that returned after 25 s away from 40 MB log disks; 1 archives freed; 1 members that caught up on a machine that they had left |
| S8 | broken | See above. Checked: 4 splits of sound sites in which one site traded throughout; 1 emitters that moved home |
| S9 | held | 1 dead workers named by LogHeld; 1 spans with a dead worker and 40 MB log disks, with no intent expired; 1 dead workers on small disks |
| S10 | broken | See above. Checked: 2 spans in which every free probe must trade; 3 runs with a full disk and no stop |
| S11 | held | 1 hung or read-only archives that raised an alert; 1 exchanges whose archive hung; 1 hung or read-only archives with no intent expired; 1 log nodes that started on a hung or read-only archive; 1 archives that worked again; 1 full archives that raised an alert; 1 full archives with no intent expired; 1 full archives; 1 log nodes restarted on a full archive; 1 archives freed |
| S12 | held | 1 overloaded strategies named; 1 neighbours of an overloaded strategy with no intent expired; 1 overloaded strategies that caught up |
| S13 | broken | See above. Checked: 22 runs in which no node stopped |
| S14 | held | 12 clusters whose nodes started in a random order; 1 clusters that started by themselves after every node was stopped; 1 log nodes that started on a hung or read-only archive; 1 log nodes restarted on a full archive |
| S15 | not checked | These runs gave no evidence. |
| S16 | held | 1 spans in which every free probe must trade; 1 lone sick parts with no intent lost |
| D1 | held | 1 spans with no majority, and no order; 1 failed writes that stopped their node; 1 log nodes lost to a failed write; 1 log nodes that came back after a failed write |
| D2 | held | 3 dead machines replaced; 2 destroyed sites rebuilt; 3 spans in which every free probe must trade; 1 sites that returned after the survivor's archive was harmed; 1 members that caught up on a machine that they had left; 1 settings that outlasted a return to an old machine |
| D3 | held | 1 spans in which every free probe must trade |
| D4 | held | 1 sites that returned after the survivor's archive was harmed; 1 workers that returned after 25 s away from 40 MB log disks; 1 returned workers that agree |
| D5 | held | 1 workers restarted after every log machine was replaced; 4 commands that had to succeed; 8 rollbacks and their repeats, after every log machine was replaced; 12 data sets and settings that outlasted a site |
| D6 | held | 12,536 stamps against the settings confirmed; 87 confirmed pauses; 89 confirmed spans of reduce-only; 17 restraints that stayed undone; 12 data sets and settings that outlasted a site; 12 upgrades in force, with the counts running on; 3 commands that had to succeed; 2 settings made while a site was gone; 1 settings that outlasted a return to an old machine; 1 pauses that outlasted an earlier resume which a paused desk held for 3 s |
| D7 | held | 33 final exports that succeeded; 50 strategies of installed clusters exported in full; 22 final exports, after trimming |
| D8 | held | 2 commands that had to succeed; 1 gone sites that did not trade on their old log, whatever the command; 1 vouches for a wiped disk refused; 1 vouches refused for a disk on a machine that was left |
| D9 | held | 8 commands that had to succeed; 4 sites declared gone, after which trading went on; 4 gone sites that returned and caught up; 2 sites destroyed just after the status allowed it; 1 spans in which every free probe must trade; 2 full witnesses that raised WitnessFull; 2 settings made while a site was gone; 1 witnesses freed |
| D10 | held | 2 spans in which every free probe must trade; 1 exchanges whose archive hung |
| H1 | held | 95 halts binding the workers reached until a later lifting |
| H2 | held | 79 logged halts binding both sites; 1 commands that had to succeed |
| H3 | held | 7 latched halts binding after the fault |
| H4 | held | 78 halts behind which nothing old was sent; 53 logged halts after which no order from below their position arrived |
| H5 | held | 95 halts binding the workers reached until a later lifting; 79 logged halts binding both sites; 2 commands that had to succeed; 1 halts that outlasted an earlier lifting which a paused desk held for 3 s |
| H6 | held | 1 commands that had to succeed; 1 halts that cleared the book |
| H7 | held | 54 halts answered within 3 s; 95 halts binding the workers reached until a later lifting |
| H8 | held | 54 halts answered within 3 s |
| C1 | held | 1 upgrades of code, data and parameters; 12,536 stamps against the settings confirmed; 1 commands that had to succeed |
| C2 | held | 3 bad cluster files refused with nothing written; 12,536 stamps free of refused values; 1 fleet files with a mistake that changed nothing; 1 handovers of both twins refused |
| C3 | held | 12 commands that had to succeed; 1 fleet files with a mistake that changed nothing; 4 strategies as in a fleet file that was applied during a fault; 1 fleets applied during a fault; 1 strategies that outlived a file without them |
| C4 | held | 1 commands that had to succeed; 1 upgrades of code, data and parameters; 12 upgrades in force, with the counts running on |
| C5 | held | 2 commands that had to succeed; 8 rollbacks and their repeats, after every log machine was replaced |
| C6 | held | 87 confirmed pauses; 2 commands that had to succeed; 1 pauses that outlasted an earlier resume which a paused desk held for 3 s |
| C7 | held | 11 fleets that became ready; 11 fleets that traded; 12 deployments; 1 deployments during the day |
| C8 | held | 8 last moves |
| C9 | held | 1 neighbours of a change or a fault with no intent expired |
| C10 | broken | See above. Checked: 2 commands that had to succeed; 1 handovers of both twins refused; 1 handovers that outlasted their site's restart; 1 handed-over sites whose twins traded again; 1 handovers that outlasted a pause of the twins (NC20, a known issue in the README); 1 emitters that moved home |
| C11 | held | 10 commands that had to succeed; 4 planned replacements, by the same build, with no intent expired; 2 unsafe maintenances refused |
| C12 | held | 3 bad cluster files refused with nothing written; 6 new hosts accepted; 4 commands that had to succeed; 4 planned replacements, by the same build, with no intent expired; 3 dead machines replaced; 1 certificates renewed |
| T1 | held | 536 answers of installed clusters about a strategy silent for 2 s; 1,015 ready answers with every standby ready; 2,071 answers about a strategy silent for 2 s |
| T2 | held | 536 answers of installed clusters about a strategy silent for 2 s; 38,417 answers about a strategy with recent orders; 2,259 answers that a strategy is stopped; 1,872 answers of halted that a halt can explain; 2,071 answers about a strategy silent for 2 s |
| T3 | held | 3 sites lost just after the status allowed it; 2 sites destroyed just after the status allowed it; 1 spans in which every free probe must trade |
| T4 | held | 6 clusters that became safe again; 1,407 alerts of stopped trading during a silence; 1 overloaded strategies named; 1 hung or read-only archives that raised an alert; 1 dead workers named by LogHeld; 1 full archives that raised an alert; 2 full witnesses that raised WitnessFull; 1 rebooted members that asked for a vouch; 1 witnesses freed |
| T5 | held | 50 final counts in the export, the status and the metrics; 69,715 counts of cancelled intents against the export; 166 final counts |
| T6 | held | 11 settled clusters with whole books; 1,202 whole answers of positions; 1,206 whole answers of open-orders; 1,200 whole answers of exposure; 1,792 whole answers of positions amid faults; 1,797 whole answers of open-orders amid faults; 1,797 whole answers of exposure amid faults; 36,667 recent orders |
| T7 | held | 11 final exports that succeeded; 50 strategies of installed clusters exported in full; 22 final exports, after trimming; 159 live exports |
| T8 | held | 369 explanations |
| T9 | broken | See above. Checked: 22 undamaged nodes' logs verified; 1 flipped bits found |
| T10 | held | 859 kinds of confirmed action recorded |
| T11 | held | 4 commands that had to succeed; 1 fleets unchanged by dry runs, reads and refused actions |
| T12 | held | 1 sound hosts passed; 1 hosts with a wrong certificate failed |
| A1 | held | 11 halts with no credentials refused; 24 actions refused for no, a wrong or a viewer's secret; 1 viewers that could read; 1 revoked users refused; 1 damaged lists of users that admitted nobody; 1 fleets unchanged by dry runs, reads and refused actions |
| A2 | held | 24 actions refused for their type, origin or cluster |
| A3 | held | 1 searches of the files for a secret |
| A4 | held | 1 commands that had to succeed; 1 nodes with a revoked certificate kept out; 1 certificates renewed; 1 nodes that refused another's directory |
| A5 | held | 3 unfit strategies refused by a backtest |
| A6 | held | 1 exports of a name that starts like a formula |
| R1 | held | 1 restored fleets that stayed halted; 2 commands that had to succeed; 3 restored settings and data; 1 restored pauses; 1 restored fleets that traded; 4 restored states |
| R2 | held | 1 restores into the old cluster refused; 2 restores with an open order or a spoiled copy that changed nothing; 1 restores repeated after a fault |
| R3 | held | 1 clusters of 0.2.0 configured again; 1 clusters of 0.2.0 that traded after the upgrade; 1 settings and data sets of 0.2.0; 1 halts of 0.2.0 that stood |
| R4 | held | 4 planned replacements, by the same build, with no intent expired |
| R5 | held | 4 replays equal to the journal |
| R6 | held | 1 pairs of backtests with one hash |
| R7 | held | 1 bad market files refused with their line |
| R8 | not checked | These runs gave no evidence. |
