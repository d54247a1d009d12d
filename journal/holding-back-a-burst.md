# Holding back a burst

**Problem.** A member put every intent into the gateway's log at once. With the scans mended, 40,000 replaces still made a holder drop its login, because its echo stood behind them. Nothing can pass in a log or in a socket, so a backlog must wait somewhere else.

| Option | Outcome |
|---|---|
| Queue in the replicated state, behind a window for each login | Every intent still costs both sites a log entry before a halt is seen, and each tuning needs a cluster version. |
| Stop reading the workers' links | One link carries many strategies, and their halts and pings. |
| Admit a fixed number in each round | On paper: idle rounds are so short that they fill any window before the first commit returns. |
| A window that grows with the commit time | On paper: the commit time includes the queue, so the window runs away once a request costs over 40 µs. |
| **A queue for each strategy in front of the log, with a fixed window** | Chosen. To the state, a waiting intent is still on its link, which all rules already allow for. |

**The other site.** The leader and the witness can commit faster than the follower applies. A member makes a pulse only once it has applied its last, so counting intents between the other's pulses bounds its lag with no new message.

**The venue.** The first rule called a login backlogged once a request 512 numbers back was 50 ms old. In the simulator, where computing takes no time, all 12,000 orders of a burst went out within those 50 ms. A faster gateway would do the same. The rule now counts: 512 more than the venue took in the last 100 ms.

**Orders that arrived too old.** A test offers 6,000 orders a second to a way that carries 3,300, with an age limit of 500 ms. The figure is the age of the oldest at its arrival.

| Step | ms |
|---|---|
| The intake alone | 680 |
| An order must outlast the age of the oldest request ahead of it | 680 |
| Also, a window ahead is presumed to cost a third of its limit | 650 |
| New orders in the state's queue count towards the backlog | 560 |
| The presumed cost goes on to half of the limit | 500 |

The second step was a wrong guess at the cause. A trace showed that the strategy had left its slow login, that 2,392 orders gathered while it drained, and that all then went to the empty login at once. The margin is an estimate, so K105 stays.

**Limits.** A strategy that has intents for two venues is not held for one venue's backlog, since its legs must reach the log in order. The window of 512 limits a site to that many intents for each commit, or about 11,000 a second if commits take 45 ms.
