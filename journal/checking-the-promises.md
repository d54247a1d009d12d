# Checking every promise on real processes

A model that wrote none of the code built a check of its own for [the promises](../testing/promises.md). It plays up to 16 runs on fresh seeds, several at a time, with every node as a process.
Each run draws three of 32 kinds of fault, while operators work at both desks. Its checker reads the exchange's journal, and compares the orders, positions, exports and status with it, also during faults.

| Run | Broken |
|---|---|
| Before any fix, with an earlier form of the check | 43 promises |
| Halfway | B11 and P5 (NC6, NC12), S4 (EM6), T6 (OP1), T7 (NC14), and T5 by a mistake in the checker |
| At "Tell the operator how to free a full witness in a split", seed 488703, 15 runs | B11, S8, P9, S5, S7, T2 |
| At "Say when a small witness lets intents expire", seed 389280, 16 runs | T2 |

In the fourth, a desk twice showed strategies as halted or waiting while they traded, each time beside a starved process. That was not examined, and is among the known issues.
All else that the check covers held.

The third run's breaches:

| Promise | What happened | Verdict |
|---|---|---|
| B11, S8 | The choice passed from one site to the other, 3 to 6 s into a split. The lab's own P5 failed too. | A bug. [NC12's fix](nc12-nc15-choice-and-backlog.md) came after this run. |
| P9 | A cut of 160 ms to the witness, in a long split, let 79 intents expire. | NC12 |
| S5, S7 | After all three members lost power, three probes' first fresh orders came 7.1 s after the last restart. The check allows 7 s. | Trading resumed with no operator. Starting a JVM took about 3 s of that time. |
| T2 | A desk showed a strategy as halted "while it trades steadily". | It was halted, for 0.2 s, and sent no new order meanwhile. The checker's measure of steady trading is too coarse. |

Not checked by it: B12, O6, O7, O9, O10, O11, O12, S9, S11, S12, S14, S15, D1, D4, D5, D8, D9, C3, C5, C9, C10, C11, C12, T11, T12, A2, A3, A4, A5, A6, R1, R2, R3, R4, R5, R6, R7, R8.

The evidence is the third run's. "Held" covers only the evidence that is named, which may be a part of the promise.

| ID | Verdict | Evidence |
|---|---|---|
| B1 | held | 475,299 orders not resent; 326,625 numbered intents taken or reported, once |
| B2 | held | 2 spans with no majority, and no order; 2 cut-off sites silent after 3 s |
| B3 | held | 326,625 numbered intents taken or reported, once |
| B4 | held | 475,299 orders against the last fence |
| B5 | held | 1,368 fences, each above the last or its site's repeat; 475,299 orders from the site that fenced their epoch |
| B6 | held | 475,299 orders not resent; 475,087 orders in rising ID |
| B7 | held | 32,861 probes' own books against the fills; 105 probes' tick counts against the feed's; 13,684 stamps against the settings confirmed |
| B8 | held | 2 spans in which every free probe must trade |
| B9 | held | 2 emitters paused at a send; 1 spans in which every free probe must trade |
| B10 | held | 1 spans in which every free probe must trade |
| B11 | broken | Checked: 12 splits in which the sites never traded at once; 5 splits of sound sites in which one site traded throughout |
| P1 | held | 326,625 numbered intents taken or reported, once; 37,488 probes' counts of repeated outcomes; 169 probes that heard every outcome |
| P2 | held | 475,299 orders not resent |
| P3 | held | 475,087 orders in rising ID |
| P4 | held | 30,035 positions hashed more than once; 229 pairs of twins compared |
| P5 | held | 475,299 orders from the site that fenced their epoch; 12 splits in which the sites never traded at once; 1 spans with no majority, and no order; 2 cut-off sites silent after 3 s |
| P6 | held | 1 spans with no majority, and no order |
| P7 | held | 285,657 taken orders within their age; 71 late arrivals that a fault had held |
| P8 | held | 32,861 probes' own books against the fills; 2,896 final positions |
| P9 | broken | Checked: 2,176 answers about a strategy silent for 2 s; 1,220 alerts during a silence; 10 spans in which every free probe must trade; 4 lone sick parts with no intent lost |
| O1 | held | 37,488 probes' counts of repeated outcomes; 169 probes that heard every outcome |
| O2 | held | 125,590 cancels and must-send orders |
| O3 | held | 36,099 linked pairs |
| O4 | held | 89,096 orders accepted on their cause's day; 7,976 probes' days |
| O5 | held | 32,861 probes' own books against the fills; 105 probes' tick counts against the feed's |
| O8 | held | 85 orders under reduce-only; 99 confirmed spans of reduce-only |
| S1 | held | 5 spans in which every free probe must trade |
| S2 | held | 4 spans in which every free probe must trade |
| S3 | held | 2 spans in which every free probe must trade; 2 lone sick parts with no intent lost |
| S4 | held | 6 spans in which every free probe must trade |
| S5 | broken | Checked: 6 spans in which every free probe must trade |
| S6 | held | 1 spans in which every free probe must trade |
| S7 | broken | Checked: 44 spans in which every free probe must trade; 15 runs that ended ready |
| S8 | broken | Checked: 5 splits of sound sites in which one site traded throughout |
| S10 | held | 1 spans in which every free probe must trade; 2 runs with a full disk and no stop |
| S13 | held | 15 runs in which no node stopped |
| S16 | held | 2 spans in which every free probe must trade; 2 lone sick parts with no intent lost |
| D2 | held | 1 spans in which every free probe must trade |
| D3 | held | 1 spans in which every free probe must trade |
| D6 | held | 13,684 stamps against the settings confirmed; 95 confirmed pauses; 99 confirmed spans of reduce-only; 29 restraints that stayed undone; 16 upgrades in force, with the counts running on |
| D7 | held | 30 final exports that succeeded; 30 final exports, after trimming |
| D10 | held | 1 spans in which every free probe must trade |
| H1 | held | 135 halts binding the workers reached until a later lifting |
| H2 | held | 115 logged halts binding both sites |
| H3 | held | 7 latched halts binding after the fault |
| H4 | held | 114 halts behind which nothing old was sent |
| H5 | held | 135 halts binding the workers reached until a later lifting; 115 logged halts binding both sites |
| H6 | held | 1 halts that cleared the book |
| H7 | held | 73 halts answered within 3 s; 135 halts binding the workers reached until a later lifting |
| H8 | held | 73 halts answered within 3 s |
| C1 | held | 13,684 stamps against the settings confirmed |
| C2 | held | 13,684 stamps free of refused values |
| C4 | held | 16 upgrades in force, with the counts running on |
| C6 | held | 95 confirmed pauses |
| C7 | held | 19 deployments |
| C8 | held | 11 last moves |
| T1 | held | 1,430 ready answers with every standby ready; 2,176 answers about a strategy silent for 2 s |
| T2 | broken | Checked: 41,662 answers about a strategy with recent orders; 2,767 answers that a strategy is stopped; 2,176 answers about a strategy silent for 2 s |
| T3 | held | 1 spans in which every free probe must trade |
| T4 | held | 1,220 alerts during a silence |
| T5 | held | 78,274 counts of cancelled intents against the export; 229 final counts |
| T6 | held | 1,643 whole answers of positions; 1,634 whole answers of open-orders; 1,635 whole answers of exposure; 1,878 whole answers of positions amid faults; 1,886 whole answers of open-orders amid faults; 1,888 whole answers of exposure amid faults; 40,109 recent orders |
| T7 | held | 30 final exports, after trimming; 174 live exports |
| T8 | held | 393 explanations |
| T9 | held | 32 undamaged nodes' logs verified |
| T10 | held | 928 kinds of confirmed action recorded |
| A1 | held | 15 halts with no credentials refused |
