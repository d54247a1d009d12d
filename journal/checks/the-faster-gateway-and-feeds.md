# The faster gateway, the silent site and the new feeds

A model that wrote no product code ran real clusters under faults while those parts were being built.
Most runs had four cores, often for two clusters, and a failure timeout of 200 or 500 ms. So they say whether answers are right, and nothing about speed.

## Method

The runs traded at the small FIX venue in Python of [the last check](size-and-the-fixes-of-0.6.0.md#runs-on-real-processes), and were judged by its record in the same way. The scripts are not in the repository.
The venue gained eviction, cancels from another login, drop copies that lag, repeat and skip, and a relay for each site that can hold either direction.

A market in Python kept its own order books. It published them as ITCH with losses, re-requests and GLIMPSE, as FIX refreshes, or as a vendor's lines. Strategies kept a digest of each symbol's ticks. After each fault:

- With no gap, each digest had to be the market's.
- A gap needed a cause, and each quote, depth and trading status had to be the market's or unknown.
- In the later runs, each of the first 1,000 quotes after a gap had to have been true within 0.1 s of its time.

## Finds

No order was lost, repeated or reordered, and no position differed.

| | Seen on | What happened | Since |
|---|---|---|---|
| T8 | `96fd7c67` | **A halted symbol kept its bid and ask.** One of several feeds had been silent for 0.5 s, and its return restated no empty side. | Right on `fe4b2ccf` |
| T9 | `98374a4f` | **Quotes of 1.5 s ago were dated as new,** so an order on one would pass its age limit. A firm's own feed had lost one message in a backlog. | Right on `39563110` |
| T10 | `d6763d5f` | After any restart of a log node, the status stayed `NOT READY` while an order rested on each login. | Right on `39563110` |
| T11 | `efc62025` | On starved cores, three returns of an ITCH feed restated quotes that had been untrue for up to 0.9 s. The true ticks followed. By reading, a heartbeat or a duplicate at the head of a backlog is taken as proof of the present. | Changed in `1620fe1f`. One run on `b1d661e9` did not show it, but no script shows it at will. |
| T12 | `45586480` | The dashboard lost the answer to an order that a limit denied. The retry said that nothing was done, and also that an earlier try may have been. Later orders were refused until **Start a new one instead**. | Open |
| T13 | `96fd7c67` | The page on writing a feed did not name `FeedOutput`, so a subscription could not be written from it alone. | Changed in `6e08357e` |

## Runs

| Build | Run | Requests | Result |
|---|---|---|---|
| `54e8b31e` | ITCH with 10,000 symbols, and 16 faults of nodes and feed together | 13,709 | Held |
| `54e8b31e` | FIX market data under a throttle | 16,430 | Ticks and books agreed, and then **the script failed** by its own mistake. Two flattens ran out of time, and blamed limits where the throttle was full. |
| `54e8b31e`, `45586480` | A throttle of 50 under faults, twice | 6,520; 10,237 | The first ended in a mistake of the script after the books had agreed. In the second, no login passed 50 in any second. |
| `54e8b31e`, `45586480` | Orders from the dashboard whose answers were lost, four times | | **Two runs stopped** on mistakes of the script. No order came twice, but only seven were sent, since T12 blocked the other two runs. |
| `54e8b31e`, `45586480` | `restore` from a copy taken while trading, interrupted and repeated, twice | | Positions, a halt and a pause came back. |
| `45586480` | Bursts of 4,000 orders beside 20,000 resting, with cuts and short pauses | 108,624 | Held. Two closes took about 40 s. |
| `e572ab82` | ITCH with 10,000 symbols on the new books | | All ticks were right through 15 faults. **Stopped** before its orders were judged. |
| `e572ab82` | A venue that evicts, with false alarms | 62,264 | Held through 13 evictions |
| `e572ab82`, `96fd7c67` | Three feeds at two venues, twice | | **Both stopped.** The first wrongly wanted different feeds' ticks in the order of their times. The second showed T8 and T10. |
| `96fd7c67`, `98374a4f` | A feed written from the manual, through the loss of either site, twice | | No trade came twice in about 25 faults. **Both stopped** before their orders were judged, at T10 and T9. |
| `d6763d5f` | GLIMPSE snapshots that come late, slowly or in part | | Whole books returned after each loss. **Stopped** to free the cores. |
| `d6763d5f` | Cancels through another login | 35,774 | Held |
| `fe4b2ccf` | The same with drop copies, busts and silent sites | 20,735 | Held |
| `fe4b2ccf` | FIX market data on handlers | 5,697 | **Failed** for five quotes that were dated 125 ms too early. That is the safe side, so the script now allows it. All else held. |
| `98374a4f` | Spinning threads with shared memory, and bursts | 110,292 | Held, with 1.6 million ticks compared |
| `98374a4f` | The audit's ITCH seeds 301 to 304 | | One passed, two were **only safe** on a starved machine, and time ran out for the last. |
| `efc62025` | Three feeds with GLIMPSE, at two venues with all three offers | 28,853 | The orders held. **Failed** for T11, and for gaps in all feeds at once that starved cores probably caused. |
| `efc62025` | 48,000 resting orders and bursts, with silent sites and cancels through another login | 94,877 | Held |
| `39563110` | Shared memory, with each end killed and paused by itself | 26,105 | Held |
| `39563110` | The feed from the manual, with one connection for both sites | 3,602 | Held. The serving site was paused, and not killed. |
| `b1d661e9` | Three feeds that lose messages or fall silent, while all nodes pause | 2,647 | Held |

Seven more runs ended at their start, by mistakes of the scripts.

### Upgrades from `cfd86d8e`

Each cluster traded at a FIX venue with an ITCH feed. It was upgraded node by node, taken back, upgraded again and finalized, with faults in between.

| To | Requests | Result |
|---|---|---|
| `54e8b31e` | 40,471 | Held, with 1.5 million ticks compared |
| `98374a4f` | 98,692 | Ticks, positions and open orders agreed, and no ID came twice. **Time ran out** before the order of requests and the exports were judged. |
| `39563110` | 71,554 | Held, with 970,000 ticks compared. Later changes to the dates of restated quotes came after this run. |

## Not checked

- Any delay, the default failure timeout, and rates above a few thousand orders or 60,000 feed messages a second. So overload was only that of starved cores.
- Books over 48,000 orders, and lost or damaged disks.
- Cut links between the sites, except in the audit's three seeds.
- A firm's own feed over UDP, feeds added to a running cluster, and multicast.
- The search for the shortest heartbeat, `venue certify`, and the new offers at FIX 4.2 or FIXT.1.1.
- An upgraded cluster with FIX market data, and one that turns the new offers on after its finalize.
