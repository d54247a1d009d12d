# What counts as a hedge

## `unhedged` (NY13, NK54)

**The problem.** Replicas guessed at each fill which group it evened out, and rounded to whole shares. Rounding added up, closing a sound pair cleared a broken one, and every repair changed replay.

| Option | Outcome |
|---|---|
| Positions and ratios alone | Rejected by reading. Any start-of-day or outright position looks unhedged, and so does a ratio that changes. |
| A follower outside the replica | It would forget everything at a restart. |
| Groups in the state, and for each symbol the net of unlinked fills since each group, counted only towards even | Built. It kept outright trades off the list, but a net has no order in time. It missed real exposure in 45 of the 100 seeds of `actingOnTheUnhedgedListLeavesNoExposure`. |
| Groups in the state, with the fills of later unlinked orders added in both directions | Chosen. All seeded models pass. |

`GroupTable` only adds. `Unhedged` judges a copy, in fractions of a share. Its first form offered each group to all older ones, and the seeded models took 73 s on a busy machine. It now keeps a queue for each symbol and side.
Groups that unnamed hedges have evened out stay in the table, since dropping them is a judgement. Those of one shape are joined, when an order ends and so outside any callback's budget of writes.

**The cost.** After a break that was hedged without a name, an outright trade in those symbols is listed. It is real exposure against the ratio, and a false alarm is the safer error. `hedges(id)` or `hedges(0)` avoids it.
With pairs that share a symbol, an unnamed order can still count for the wrong one. The former classes are in `engine.former`, and `FormerGroupsTest` pins their hashes.

## Reduce-only (Z8)

Any must-send order passed. The runtime knows no ratio for a hedge of an unlinked fill, so it goes by net value. At exactly 1 times the exposure, a hedge is denied whole once the price has moved a cent.
At 2 times, hedges of hedges never die away. 1.5 seemed bounded, but closing one side makes new exposure: closing and hedging in turn took 100 shares to 147,169 in 35 orders.
So hedges also share an allowance, fixed when reduce-only begins. A hedge of another ratio, or on the same side, must name its linked group.
A named hedge first went by the group's fills alone. A flat book could then sell what an old group lacked, and a closing pair of 1 against 100 let 10,000 shares pass against a position of 100. So fills count only as far as they are still held.
Each group still counted the same held share: 20 closing pairs of 1 against 100, and then one share short, let 2,000 shares pass. Charging named hedges to the allowance would deny a real pair of such a ratio.
So only groups from before reduce-only are made up beyond the allowance, and no leg past what it ordered.
Only must-send orders count as working, or a market maker's resting offers would block its own hedge.
