# Checking every promise on real processes

A model that wrote none of the code built a check of its own for [the promises](../testing/promises.md). It plays up to 22 runs on fresh seeds, several at a time, with every node as a process.
Some draw faults at random and others follow an operator's story, while operators work at both desks. Its checker reads the exchange's journal, and compares the orders, positions, exports and status with it, also during faults.

| Run | Broken |
|---|---|
| Before any fix, with an earlier form of the check | 43 promises |
| Halfway | B11 and P5 (NC6, NC12), S4 (EM6), T6 (OP1), T7 (NC14), and T5 by a mistake in the checker |
| At "Tell the operator how to free a full witness in a split", seed 488703, 15 runs | B11, S8, P9, S5, S7, T2 |
| At "Say when a small witness lets intents expire", seed 389280, 16 runs | T2, which [was examined](t2-waiting-while-trading.md) |
| At "Record the fixes of L3, L7, D8, NC15 and NO23, and the slow site", seed 558568, 20 runs | S4, S5, S6, S7, S10, D10 |
| At "Record the rerun of NC33", seed 824138, 22 runs | B11, P5, S8, P9, S10, S13, C10, and T9 by the checker |

In the fourth, a desk twice showed strategies as halted or waiting while they traded, each time beside a starved process.
All else that the check covers held.

The third run's breaches:

| Promise | What happened | Verdict |
|---|---|---|
| B11, S8 | The choice passed from one site to the other, 3 to 6 s into a split. The lab's own P5 failed too. | A bug. [NC12's fix](nc12-nc15-choice-and-backlog.md) came after this run. |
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
| B11, P5, S8 | After a full witness had stalled a split, the sites traded one after the other. | [NC34](nc34-choice-after-a-standstill.md), open |
| P9 | A chosen site's log node kept stalling in a split, and 191 intents expired. | NC35, open |
| S10, S13 | A worker stopped on a full disk. | [NC36](nc36-a-mark-on-a-full-disk.md), open |
| C10 | A site that was handed over sent orders while its twins were paused. | NC20, open |
| T9 | `log verify` exited with 1 for the gap of a site that had been declared gone. | The answer is right. The checker allows that gap, but knew it only by the old word `DAMAGED`. |

The evidence is the sixth run's. "Held" covers only the evidence that is named, which may be a part of the promise.

| ID | Verdict | Evidence |
|---|---|---|
| B1 | held | A crash, pause or network split never loses an order and never sends one twice. | 50 strategies of installed clusters with rising IDs and no duplicate; 49 probes of installed clusters with no number missing; 434,359 orders not resent; 299,901 numbered intents taken or reported, once; 77 probes whose last intent is accounted for |
| B2 | held | An intent counts as saved once a majority of North, South and the witness has committed it, and not before. | 4 spans with no majority, and no order; 1 cut-off sites silent after 3 s; 1 members back on a machine that they had left, and no order |
| B3 | held | After any failover, every saved intent ends up at the exchange, or is explicitly cancelled and reported. | 49 probes of installed clusters with no number missing; 299,901 numbered intents taken or reported, once; 77 probes whose last intent is accounted for |
| B4 | held | The exchange accepts each intent at most once, and rejects orders that carry a superseded epoch. | 434,359 orders against the last fence |
| B5 | held | For each strategy, exactly one replica holds a fenced, epoch-numbered right to emit. | 976 fences, each above the last or its site's repeat; 434,359 orders from the site that fenced their epoch |
| B6 | held | Order IDs come from log positions, so a new emitter reconciles without resending. | 50 strategies of installed clusters with rising IDs and no duplicate; 434,359 orders not resent; 434,168 orders in rising ID |
| B7 | held | Every input (ticks, fills, timers, commands) goes through the ordered log, once. | 29,937 probes' own books against the fills; 77 probes' tick counts against the feed's; 12,536 stamps against the settings confirmed |
| B8 | held | A lagging standby is not failed over to too early: it replays no stale decision into the market. | 2 spans in which every free probe must trade |
| B9 | held | An emitter that wakes from a pause or a snapshot longer than its lease gets no order in beside its successor's | 1 woken emitters whose stale orders stopped at once; 1 spans in which every free probe must trade |
| B10 | held | With hundreds of orders in flight and their answers late, the loss of a site leaves each at the exchange exact | 1 spans in which every free probe must trade |
| B11 | broken | Trading may pause, but it never runs in both sites at once. In a split only one site trades. | See below. Checked: 11 splits in which the sites never traded at once; 4 splits of sound sites in which one site traded throughout |
| B12 | not checked | 400 strategies of up to 2 GB keep trading at 2,000,000 ticks and 3,000 orders a second. | No such record can check it. |
| P1 | held | Every saved intent reaches the exchange, or is cancelled and reported, to the strategy and the operator. Never | 49 probes of installed clusters with no number missing; 42 probes whose last intent arrived; 299,901 numbered intents taken or reported, once; 34,361 probes' counts of repeated outcomes; 122 probes that heard every outcome; 77 probes whose last intent is accounted for; 11 runs by the lab's own checker |
| P2 | held | The exchange accepts each intent at most once. A new emitter never resends an order that the exchange has. | 50 strategies of installed clusters with rising IDs and no duplicate; 434,359 orders not resent; 11 runs by the lab's own checker |
| P3 | held | Each strategy's orders reach the exchange in log order. | 50 strategies of installed clusters with rising IDs and no duplicate; 434,168 orders in rising ID; 11 runs by the lab's own checker |
| P4 | held | Replicas at one log position have one state hash. | 22,689 positions hashed more than once; 166 pairs of twins compared; 11 runs by the lab's own checker; 1 returned workers that agree |
| P5 | broken | A side cut off from the majority stops sending within 3 s. No strategy trades from both sites at once. | See below. Checked: 434,359 orders from the site that fenced their epoch; 10 splits in which the sites never traded at once; 11 runs by the lab's own checker; 1 cut-off sites silent after 3 s; 1 spans with no majority, and no order; 1 spans in which every free probe must trade |
| P6 | held | A node that returns with an old, empty or damaged disk catches up before it votes or serves. | 11 runs by the lab's own checker; 1 gone sites that did not trade on their old log, whatever the command; 2 spans with no majority, and no order; 1 members back on a machine that they had left, and no order |
| P7 | held | A decision older than its strategy allows is cancelled and reported, not sent. | 259,622 taken orders within their age; 11 runs by the lab's own checker; 56 late arrivals that a fault had held |
| P8 | held | Every fill counts once: each strategy's positions equal the exchange's. | 50 final books of installed clusters; 29,937 probes' own books against the fills; 2,116 final positions; 11 runs by the lab's own checker |
| P9 | broken | One sick part costs no orders: while one site is healthy and reaches the exchange and one other member in good | See below. Checked: 536 answers of installed clusters about a strategy silent for 2 s; 2,071 answers about a strategy silent for 2 s; 1,407 alerts of stopped trading during a silence; 11 runs by the lab's own checker; 3 lone sick parts with no intent lost; 7 spans in which every free probe must trade; 1 hung or read-only archives with no intent expired |
| O1 | held | Each saved request gets exactly one outcome, and a denied one none. | 34,361 probes' counts of repeated outcomes; 122 probes that heard every outcome |
| O2 | held | Cancels and must-send orders last until the trading day ends. Only a halt takes a must-send order sooner, and  | 115,964 cancels and must-send orders |
| O3 | held | Linked legs share one fate. Once the first is taken, the rest are must-send. | 33,164 linked pairs |
| O4 | held | No decision trades on a later day. At the close all resting orders end; positions, state, timers, epochs and h | 87,216 orders accepted on their cause's day; 7,754 probes' days; 1 days that opened after the exchange's restart |
| O5 | held | A new leader continues both inputs with no gap or repeat. A gap in the feed is an event; one in the reports ha | 29,937 probes' own books against the fills; 77 probes' tick counts against the feed's; 1 exchanges that forgot reports and halted the lanes |
| O6 | held | No order passes a risk limit (quantity, notional, position, band, rate), whichever side ticked last. One that  | 1 commands that had to succeed; 935 orders of a strategy that presses on its limits; 902 windows of the order rate; 928 fills within the position limit |
| O7 | held | A runaway stays latched through time, restarts, failovers, new limits and new code. Only `resume` clears it. | 1 runaways latched; 1 runaways silent through new limits, new code, a lifting, a failover and a blackout; 1 commands that had to succeed; 1 runaways resumed |
| O8 | held | A reduce-only strategy sends only cancels, must-send orders and orders that fit in the opposite position. `--a | 89 confirmed spans of reduce-only; 69 orders under reduce-only |
| O9 | held | Symbol 0 is the first named, in the harness, a backtest and a cluster, and every symbol keeps its index. | 2 commands that had to succeed; 1 probes whose symbols kept their indexes |
| O10 | held | `set-positions` makes the positions what was typed plus today's fills, and books no profit. | 2 commands that had to succeed; 5 final books of installed clusters |
| O11 | held | A callback that throws or passes a budget has its writes and requests discarded, and faults that strategy alon | 1 callbacks that faulted their strategy; 1 neighbours of a change or a fault with no intent expired; 1 faulted strategies silent, with their last requests discarded; 1 commands that had to succeed; 1 faulted strategies resumed; 1 final books of installed clusters; 1 probes of installed clusters with no number missing |
| O12 | held | If twins' hashes differ, the strategy is suspended, rebuilt from trusted state, and resumes by itself. A repli | 1 twins that differed and were suspended; 1 neighbours of a suspended strategy with no intent expired; 1 suspended strategies silent; 1 suspended strategies that traded again once the cause was gone; 1 clusters ready after a divergence |
| S1 | held | If a site or its log node dies, pauses or is isolated, the other site takes over. | 8 spans in which every free probe must trade; 3 sites lost just after the status allowed it; 1 sites lost; 1 log nodes lost to a failed write; 1 sites lost, with a small witness; 1 log nodes lost |
| S2 | held | If a worker dies, pauses, lags or has a slow or broken link, its twin takes over. | 3 spans in which every free probe must trade |
| S3 | held | A dead or slow witness costs nothing but an alert. | 1 spans in which every free probe must trade; 1 lone sick parts with no intent lost |
| S4 | held | If the link between the sites fails either way, or a leader loses an input, trading goes on. The witness picks | 6 spans in which every free probe must trade |
| S5 | held | After all three members crash or lose power, trading resumes when all are back. After mere crashes, two are en | 1 clusters that started by themselves after every node was stopped; 4 spans in which every free probe must trade; 1 sites elected by a full witness |
| S6 | held | After the exchange restarts, emitters reconnect and both inputs go on from the log's cursors. | 2 spans in which every free probe must trade; 1 days that opened after the exchange's restart |
| S7 | held | Once all faults have ended, every strategy trades again with a ready standby. Trading waits for an operator on | 12 clusters that became safe again; 40 spans in which every free probe must trade; 11 runs that ended ready; 4 gone sites that returned and caught up; 2 destroyed sites rebuilt; 1 clusters ready after a blackout; 1 overloaded strategies that caught up; 1 handed-over sites that came back; 1 log nodes that came back after a failed write; 1 clusters ready after a divergence; 1 archives that worked again; 1 sites that returned after the survivor's archive was harmed; 1 workers that returned after 25 s away from 40 MB log disks; 1 archives freed; 1 members that caught up on a machine that they had left |
| S8 | broken | Lanes and emitters move home once their site is sound, and do not move when the twin would do no better. | See below. Checked: 4 splits of sound sites in which one site traded throughout; 1 emitters that moved home |
| S9 | held | A dead worker, a suspended strategy or an empty lane fills no disk. `LogHeld` names the cause, and `drain` and | 1 dead workers named by LogHeld; 1 spans with a dead worker and 40 MB log disks, with no intent expired; 1 dead workers on small disks |
| S10 | broken | A node whose data disk fills keeps a reserve with which it runs, restarts and trims. Given room, it goes on by | See below. Checked: 2 spans in which every free probe must trade; 3 runs with a full disk and no stop |
| S11 | held | A full, failing or hanging archive stops no node and no trading. Alerts come first, and what waits is moved on | 1 hung or read-only archives that raised an alert; 1 exchanges whose archive hung; 1 hung or read-only archives with no intent expired; 1 log nodes that started on a hung or read-only archive; 1 archives that worked again; 1 full archives that raised an alert; 1 full archives with no intent expired; 1 full archives; 1 log nodes restarted on a full archive; 1 archives freed |
| S12 | held | One strategy that needs more than a core delays only itself, and `StrategyOverloaded` names it. | 1 overloaded strategies named; 1 neighbours of an overloaded strategy with no intent expired; 1 overloaded strategies that caught up |
| S13 | broken | No replicated input, request or malformed frame stops a node. What a lane cannot keep is refused; `pause`, `ha | See below. Checked: 22 runs in which no node stopped |
| S14 | held | A node starts by itself after a power cut, even if its name server, clock or archive is late. Any signal stops | 12 clusters whose nodes started in a random order; 1 clusters that started by themselves after every node was stopped; 1 log nodes that started on a hung or read-only archive; 1 log nodes restarted on a full archive |
| S15 | not checked | A replica that could not be loaded or changed is tried again, and `rebuild` does not stop its twin meanwhile. | No such record can check it. |
| S16 | held | Wall clocks play no part: a jump changes no order, and empties no archive. | 1 spans in which every free probe must trade; 1 lone sick parts with no intent lost |
| D1 | held | Nothing is acknowledged before its sync. A torn tail is cut, and a failed write or sync stops the node. | 1 spans with no majority, and no order; 1 failed writes that stopped their node; 1 log nodes lost to a failed write; 1 log nodes that came back after a failed write |
| D2 | held | Any one disk may come back empty, old or damaged (read errors too), again and again in turn, and nothing saved | 3 dead machines replaced; 2 destroyed sites rebuilt; 3 spans in which every free probe must trade; 1 sites that returned after the survivor's archive was harmed; 1 members that caught up on a machine that they had left; 1 settings that outlasted a return to an old machine |
| D3 | held | A worker uses a snapshot only if its hash, cluster and strategy are right, and falls back to the older one, it | 1 spans in which every free probe must trade |
| D4 | held | Log that is the only way to rebuild a strategy is never dropped. A site whose archive is lost or full rebuilds | 1 sites that returned after the survivor's archive was harmed; 1 workers that returned after 25 s away from 40 MB log disks; 1 returned workers that agree |
| D5 | held | Jars and data sets are at both sites before the log names them (unless `--one-site`), are fetched again if los | 1 workers restarted after every log machine was replaced; 4 commands that had to succeed; 8 rollbacks and their repeats, after every log machine was replaced; 12 data sets and settings that outlasted a site |
| D6 | held | A confirmed command outlasts every fault within the model. | 12,536 stamps against the settings confirmed; 87 confirmed pauses; 89 confirmed spans of reduce-only; 17 restraints that stayed undone; 12 data sets and settings that outlasted a site; 12 upgrades in force, with the counts running on; 3 commands that had to succeed; 2 settings made while a site was gone; 1 settings that outlasted a return to an old machine; 1 pauses that outlasted an earlier resume which a paused desk held for 3 s |
| D7 | held | The audit trail keeps every order, fill, change, grant and halt for good, with who asked, also after the log h | 33 final exports that succeeded; 50 strategies of installed clusters exported in full; 22 final exports, after trimming |
| D8 | held | `vouch` is the one command that can break a promise, and a node refuses it when it knows that its disk is dama | 2 commands that had to succeed; 1 gone sites that did not trade on their old log, whatever the command; 1 vouches for a wiped disk refused; 1 vouches refused for a disk on a machine that was left |
| D9 | held | `site-gone` frees the witness and lets trading go on. It ends when that site's log node returns, and the site  | 8 commands that had to succeed; 4 sites declared gone, after which trading went on; 4 gone sites that returned and caught up; 2 sites destroyed just after the status allowed it; 1 spans in which every free probe must trade; 2 full witnesses that raised WitnessFull; 2 settings made while a site was gone; 1 witnesses freed |
| D10 | held | The exchange syncs its journal before a report leaves, survives the loss of one copy, and its clock never goes | 2 spans in which every free probe must trade; 1 exchanges whose archive hung |
| H1 | held | A halt needs no leader or majority, and works from either site. A worker that it reaches sends no new order on | 95 halts binding the workers reached until a later lifting |
| H2 | held | A halt that is in the log binds every worker within one lease, reached or not. `--all` covers later deployment | 79 logged halts binding both sites; 1 commands that had to succeed |
| H3 | held | A latched halt outlasts restarts and the loss of all disks but the last that holds it, and reaches the log whe | 7 latched halts binding after the fault |
| H4 | held | Nothing that a halt held is ever sent, even by an emitter that was away throughout. It is cancelled and report | 78 halts behind which nothing old was sent; 53 logged halts after which no order from below their position arrived |
| H5 | held | Only a lifting ends a halt, and it ends only those that its operator saw or the log held. It ends no pause or  | 95 halts binding the workers reached until a later lifting; 79 logged halts binding both sites; 2 commands that had to succeed; 1 halts that outlasted an earlier lifting which a paused desk held for 3 s |
| H6 | held | `--cancel-orders` leaves no order resting, with no grant or lease. | 1 commands that had to succeed; 1 halts that cleared the book |
| H7 | held | The answer to a halt is true: it halts, or says that it did not. It takes any reason, is latched after a black | 54 halts answered within 3 s; 95 halts binding the workers reached until a later lifting |
| H8 | held | A halt always gets an answer: it waits for no other request, silent client, disk or silent site. | 54 halts answered within 3 s |
| C1 | held | A change takes effect at one position in both replicas, the one that the command prints, and once. | 1 upgrades of code, data and parameters; 12,536 stamps against the settings confirmed; 1 commands that had to succeed |
| C2 | held | Exit code 0 means done. Exit code 2 and HTTP 400 mean that nothing has changed. After 1 or 503, every command  | 3 bad cluster files refused with nothing written; 12,536 stamps free of refused values; 1 fleet files with a mistake that changed nothing; 1 handovers of both twins refused |
| C3 | held | `apply` tries everything before it changes anything, so a mistake changes nothing. After any failure the same  | 12 commands that had to succeed; 1 fleet files with a mistake that changed nothing; 4 strategies as in a fleet file that was applied during a fault; 1 fleets applied during a fault; 1 strategies that outlived a file without them |
| C4 | held | An upgrade keeps positions, open orders, unanswered requests, timers and state by name. A change that would fa | 1 commands that had to succeed; 1 upgrades of code, data and parameters; 12 upgrades in force, with the counts running on |
| C5 | held | `rollback` returns to the code, parameters and data from before the last upgrade, keeps the state, and a repea | 2 commands that had to succeed; 8 rollbacks and their repeats, after every log machine was replaced |
| C6 | held | A paused strategy saves no new order or replace until `resume`; what was saved is still sent. A retired one ha | 87 confirmed pauses; 2 commands that had to succeed; 1 pauses that outlasted an earlier resume which a paused desk held for 3 s |
| C7 | held | A deployment is all or nothing, a name is unique for good, and overlapping deployments succeed. One made durin | 11 fleets that became ready; 11 fleets that traded; 12 deployments; 1 deployments during the day |
| C8 | held | `move`, `drain` and `rebalance` are in the log and last. A fault before the last step leaves the old workers i | 8 last moves |
| C9 | held | A change holds up only its own strategy, whose emitter keeps its grant. | 1 neighbours of a change or a fault with no intent expired |
| C10 | broken | `handover` keeps emitters off a site or worker until `--undo`, through restarts. It is refused while the twins | See below. Checked: 2 commands that had to succeed; 1 handovers of both twins refused; 1 handovers that outlasted their site's restart; 1 handed-over sites whose twins traded again; 1 handovers that outlasted a pause of the twins (NC20, a known issue in the README); 1 emitters that moved home |
| C11 | held | `maintenance begin` succeeds only if the node can stop with no order waiting and no last copy lost, and otherw | 10 commands that had to succeed; 4 planned replacements, by the same build, with no intent expired; 2 unsafe maintenances refused |
| C12 | held | Each setting that the docs call changeable is. `configure` refuses a bad file and writes nothing. A machine ca | 3 bad cluster files refused with nothing written; 6 new hosts accepted; 4 commands that had to succeed; 4 planned replacements, by the same build, with no intent expired; 3 dead machines replaced; 1 certificates renewed |
| T1 | held | `status` exits with 0 only if every strategy that is not retired has a ready standby, and trades or waits only | 536 answers of installed clusters about a strategy silent for 2 s; 1,015 ready answers with every standby ready; 2,071 answers about a strategy silent for 2 s |
| T2 | held | A strategy has one state, the same in the status, listings, metrics and dashboard. `trading` means that its or | 536 answers of installed clusters about a strategy silent for 2 s; 38,417 answers about a strategy with recent orders; 2,259 answers that a strategy is stopped; 1,872 answers of halted that a halt can explain; 2,071 answers about a strategy silent for 2 s |
| T3 | held | Whenever the status says that a site can be lost, it can: jars, data sets and usable snapshots count. | 3 sites lost just after the status allowed it; 2 sites destroyed just after the status allowed it; 1 spans in which every free probe must trade |
| T4 | held | Each alert is raised once its condition has lasted for the runbook's time, and clears when it is mended. An or | 6 clusters that became safe again; 1,407 alerts of stopped trading during a silence; 1 overloaded strategies named; 1 hung or read-only archives that raised an alert; 1 dead workers named by LogHeld; 1 full archives that raised an alert; 2 full witnesses that raised WitnessFull; 1 rebooted members that asked for a vouch; 1 witnesses freed |
| T5 | held | The count of intents cancelled unsent is the same in the status, the metrics, `cancelled` and the export. They | 50 final counts in the export, the status and the metrics; 69,715 counts of cancelled intents against the export; 166 final counts |
| T6 | held | `positions`, `orders`, `exposure` and `unhedged` are right, or say `INCOMPLETE` and exit with 1. An answer is  | 11 settled clusters with whole books; 1,202 whole answers of positions; 1,206 whole answers of open-orders; 1,200 whole answers of exposure; 1,792 whole answers of positions amid faults; 1,797 whole answers of open-orders amid faults; 1,797 whole answers of exposure amid faults; 36,667 recent orders |
| T7 | held | `export` gives each order and fill once, with the exchange's terms, or fails with exit code 1. `--out` writes  | 11 final exports that succeeded; 50 strategies of installed clusters exported in full; 22 final exports, after trimming; 159 live exports |
| T8 | held | `explain` tells an order's true outcome, cause, emitter and settings, or says that it is unknown. | 369 explanations |
| T9 | broken | `log verify` exits with 0 only if every checksum is right and no position is missing. `log dump` says when par | See below. Checked: 22 undamaged nodes' logs verified; 1 flipped bits found |
| T10 | held | Every action is recorded, with its proven user, before it starts. One that cannot be recorded is not done, exc | 859 kinds of confirmed action recorded |
| T11 | held | `--dry-run`, `show`, `status` and every `GET` change nothing. | 4 commands that had to succeed; 1 fleets unchanged by dry runs, reads and refused actions |
| T12 | held | `doctor` fails a host whose directories, certificates, disk or links would not do. | 1 sound hosts passed; 1 hosts with a wrong certificate failed |
| A1 | held | Every route needs a name and secret. A viewer can only read. A revoked user is refused at the next request, an | 11 halts with no credentials refused; 24 actions refused for no, a wrong or a viewer's secret; 1 viewers that could read; 1 revoked users refused; 1 damaged lists of users that admitted nobody; 1 fleets unchanged by dry runs, reads and refused actions |
| A2 | held | An action needs JSON, and is refused from another site's `Origin` or for another cluster. The dashboard never  | 24 actions refused for their type, origin or cluster |
| A3 | held | A desk speaks plain HTTP only on a literal loopback address. Secrets are printed once, and stored only as hash | 1 searches of the files for a secret |
| A4 | held | Every link between nodes uses mutual TLS. Only the cluster's certificates are admitted, each for its role, and | 1 commands that had to succeed; 1 nodes with a revoked certificate kept out; 1 certificates renewed; 1 nodes that refused another's directory |
| A5 | held | The check refuses code that could differ between replicas, alike in `deploy`, `upgrade`, the harness and a bac | 3 unfit strategies refused by a backtest |
| A6 | held | Exported CSV holds no name that a spreadsheet would run as a formula. | 1 exports of a name that starts like a formula |
| R1 | held | A copy of one site, taken while it trades, restores every strategy's settings, state and timers in a new clust | 1 restored fleets that stayed halted; 2 commands that had to succeed; 3 restored settings and data; 1 restored pauses; 1 restored fleets that traded; 4 restored states |
| R2 | held | `restore` checks the whole copy and both files before it changes anything, refuses while an order is open, and | 1 restores into the old cluster refused; 2 restores with an open order or a spoiled copy that changed nothing; 1 restores repeated after a fault |
| R3 | held | Data of release 0.1.0 opens unchanged, and the changelog's steps upgrade a cluster. Nodes of the two releases  | 1 clusters of 0.2.0 configured again; 1 clusters of 0.2.0 that traded after the upgrade; 1 settings and data sets of 0.2.0; 1 halts of 0.2.0 that stood |
| R4 | held | Two builds of one wire version can be exchanged node by node, under `maintenance`, with no order lost or delay | 4 planned replacements, by the same build, with no intent expired |
| R5 | held | `replay` gives the live replicas' orders and hashes, through every change and after the log's start has expire | 4 replays equal to the journal |
| R6 | held | A backtest gives one hash for one input. It, the harness and a cluster deny the same requests. | 1 pairs of backtests with one hash |
| R7 | held | A market data file is read rightly, or refused with its line and the cause. What could be read two ways is ref | 1 bad market files refused with their line |
| R8 | not checked | The README's commands, the tutorial and the install guide work as written, from the archive, on Java 17 and ne | No such record can check it. |
