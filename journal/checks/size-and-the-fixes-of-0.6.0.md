# A real firm's size, and the fixes of 0.6.0

A model that wrote no product code looked for inputs that stop both sites, and then tried to break this release's fixes.
The machine's 32 cores had a load of 60 to 220 in most runs, and the failure timeout was 200 ms to 1 s. So these runs say whether answers are right, and nothing about speed.

## Finds

| | Seen on | What happened | Since |
|---|---|---|---|
| T1 | `cfd86d8e` | **Both log nodes crashed, and again after a restart.** One lane had 720 strategies of 1,000 symbols, and a group got the documented 1,000 position limits. The lane told the allotter of all its strategies in one frame of 17 MB. With their workers down, 400 strategies do it. | Sent in pages (`5cdd58b4`). `LargestMessagesTest` failed before that commit, and passes after it. |
| T2 | `70e9b5db` | A halt looked up every open order at every clock entry. That was half of the CPU time of a halt of 100,000 orders in the simulator. | Changed in `d91e3333`, and not profiled again |
| T3 | `cfd86d8e` | `flatten` closed 7,934 of 10,000 positions in its 30 s, and blamed `OPEN_ORDERS`. Its answer was true. | Open |
| T4 | `9f5bf7ab` | **Wrong books.** An order of 80 rested for the opening auction, and its symbol was split 2:1. Its fill was booked as 160. | Right on `d90f9490`, and on `d0a0cb52` at a venue that refuses the cancel |
| T5 | `9f5bf7ab` | `close-market` shortly before the calendar's open left an order for the auction resting. | Right on `d90f9490` |
| T6 | `116a2366` | **An order rested while the books had ended it, and a halt said that none rests,** for 4 of 29 doubtful messages. Two were a cancel refused with 39=B, and a 150=4 under a replaced ID. | 32 of 34 cases were right on `d0a0cb52`, and all 34 on `12aa120a`. |
| T7 | `d90f9490` | Before the open, a change of an order for the auction is exported under the day before, and the order under its own day. | Changed in `c9673aa4`, and not played again |

## Runs on real processes

Most runs traded at a small FIX venue in Python, whose scripts are not in the repository. A run with faults has 8 strategies, two venues, two accounts and a group. It kills or pauses a node, a site
or all nodes, or drops a login, while an operator halts, flattens or turns the day. It requires of the venues' records:

- No ID comes twice or out of order, and the books have the same positions and open orders.
- The exports have each request with a true outcome, and each order's fills.
- A halt or a flatten that exits with 0 has left nothing. In the last runs, no new order follows a confirmed halt, and no basket goes in part.

| Build | Run | Requests | Result |
|---|---|---|---|
| `cfd86d8e` | Ten strategies of 10,000 symbols, 99,360 resting orders, some 35 commands, North's loss, a close, a split and a new day | 236,855 | The books agreed. T3. |
| `cfd86d8e` | 400, and then 720, strategies under 1,000 position limits | | 400 ran, though `groups` took 10 s. Its script failed it for 8 orders that the script's own limit had denied. T1. |
| `cfd86d8e` | 660 changes of strategies with 10,000 symbols, and then `explain` and the exports | 20 | Held |
| `70e9b5db` | Faults | 43,977 | The records agreed. **The script failed the run** by its own mistake: it expected cancels after a halt that had answered `NOT HALTED`. |
| `cfd86d8e` and `70e9b5db` | Faults, while each node is upgraded, taken back, upgraded again and finalized | 104,196 | The same |
| `cfd86d8e` and `5e629c2c` | `tools.drill.changes upgrade --fix --small --former`, at QuickFIX/J | 69,347 | Safe. Delays were not judged. |
| `cfd86d8e` and `d0a0cb52` | An upgrade with faults, busts, bursts and baskets of 700 legs while the releases are mixed | 86,629 | Held |
| `fde4b5ed` | Faults at FIX 4.2 and FIXT.1.1, with addresses for each site, short replays, and logins retired | 17,492 | Held. Once, a `lift` during a pause of all nodes spoke of "another halt" that did not exist, and its repeat worked. |
| `116a2366` | Faults at venues that refuse cancels and questions | | **Stopped.** Its venue kept day orders alive after Done for Day, so three "orders left" were the script's mistake. |
| `a48b4c88` | The same, with that mended, and with splits at both venues | 27,299 | Held |
| `116a2366` | Faults with 65,000 resting orders in 8,000 symbols | 196,574 | Held |
| `a48b4c88` | Adjustments through restarts, a rebuild, splits, a change of lanes, a retirement and late busts | | An export, a follower and a poller each added up to the books. |
| `5e629c2c` | Faults with bursts of 4,000 orders, and baskets | 103,807 | Held. But one flatten took over 30 s, and the status then needed 68 s to say `READY`. The cause was not traced. |
| `d0a0cb52` | The audit's storms 31 and 32 | 8,910 | **Only safe.** Other work took 76 to 82% of their cores, 69% of the intents expired, and P9 was missed. |
| `cfd86d8e`, then `d0a0cb52` | Storm 31 again, once each | 14,900; 14,732 | Both passed. 776 intents expired on the old build, and 1,629 on the new. One run each, beside other work, cannot tell whether that is a difference. |
| `12aa120a` | Faults at FIX 4.2 and FIXT.1.1 venues that refuse cancels and questions, with bursts and baskets | 28,595 | Held |
| `d40bbfcc` | The eight scripts of the core's earlier bugs | | All passed |

## Tests that were added

`FirmSizeTest` takes 10,000 symbols and 100,000 resting orders through a lost feed, a takeover, a restart, a close, a new day and a halt. It found no wrong answer.
`LargestMessagesTest` fills a lane with the largest deployments and wipes a site, binds a strategy of 50,000 symbols by the largest group, and plays T1.
Statuses, renewals, hashes, tallies, and the trail's answers were only read for their largest size, and have no such test.

## Not checked

- The default failure timeout of 40 ms, any delay, and any book over 100,000 orders.
- Cut links, except in the storms, and lost disks, except in the simulator.
- The ITCH feed, and the fixes of FIX market data, which were only read.
- The dashboard, `restore`, backtests, the statement reader, the throttle, and venues that only take orders.
- Stub quotes and late splits, and the scripts of other earlier bugs.
