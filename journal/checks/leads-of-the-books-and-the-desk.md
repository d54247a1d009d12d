# Leads of the books and the desk

The models that tested release 0.4.0 and its fixes left leads that they had not run. These are the verdicts. "By reading" means that the code was read, and no case was run.

## Fixed

| Lead | Fix | Test |
|---|---|---|
| `flatten` closes in the usual account | [TB5](../bugs/tb5-flatten-uses-another-account.md) | `ManualTest` |
| A low bid stops a group, or enlarges a hedge | [TG1](../bugs/tg1-closing-stub-stops-group-at-night.md) | `ValuationTest`, `RestrainedOrdersTest` |
| A dropped symbol books days of loss on one day | [TK3](../bugs/tk3-an-old-loss-counts-today.md) | `ValuationTest` |
| A repeated flatten blames the limits for later shares | It names no obstacle once it has ended flat, or was resumed. | `ManualTextTest` |
| An `apply` that adds and removes members frees the leaver early | The group binds both meanwhile, [unless it limits the loss](../bugs/swapping-members-stopped-a-group.md). Then its old form stays beside it. | `TighteningTest` |
| A poller of `export --partial` gets rows twice | With `--since`, the rows end at the time that it names. | `SelectionTest` |
| A request that its role forbids is not recorded | One a minute is, for each user. | `AccessTest` |
| `actions` calls a lost halt done | A halt that exits with 1 is `unconfirmed`. | `ActionLogTest` |
| In a move that was cut off, `set` and `adjust` know no such strategy | They say that it is between lanes. | `LaneChangeTest` |
| After `set-positions`, the day's profit does not count from the given prices | The manual was wrong. Setting positions must book no profit. | |

## Mended before, or false, by reading

| Lead | Verdict |
|---|---|
| A member with no replica hides its loss | Log nodes value it ([BK21](../bugs/bk21-slow-member-hides-loss.md)). |
| A manual order that is restated to half "is filled" | It "has ended", with exit code 1. |
| A buy after a gap is valued for its group at the old price | [It is denied](../bugs/old-price-values-an-order-for-a-group.md). |
| A delisted symbol's quotes are retold | Only the books that are followed are. |
| A desk that lacks a new lane confirms a halt | It fails ([TD8](../bugs/td8-stale-desk-omits-lanes.md)). |
| Two venues' symbols of one name are added up, or swapped in a group | The second is named with its venue, and a restore spells both by number. |
| A fault after the last snapshot is lost | The trail has it ([OT12](../bugs/ot12-restore-frees-a-runaway.md)). |
| `apply` calls a strategy between lanes deployed | The leader refuses that. |
| `explain` names a halt from an earlier stay in a lane | It passes over those. |
| A long cell of a broker's file takes quadratic time | The pattern does not backtrack, and a row is bounded. |
| `reconcile` of millions of rows stalls a desk | They are refused ([SZ4](../bugs/sz4-reconcile-ends-a-desk.md)). |
| An open stream outlasts a change of role | It compares the whole user each second. |

## Left as they are

| Lead | Why |
|---|---|
| A resumed runaway comes back paused | Only if the resume followed its snapshot. The state that comes back is the one that ran away, and whatever mended it is lost with the later changes. |
| A line break in an ExecID, or the ticker `A;=1+1`, reaches an export | The cell is quoted where CSV needs that. Changing it would change the venue's ID. |
| A `set-positions` that is repeated after the close replaces the day's fills | [Fixed later](../bugs/setpos-a-repeat-after-the-close.md). |
| Two operators overfill a worker | Open, as NX10. Each checks the room alone, and no lane sees all of a worker. Nothing was tried. |

## The models

| Test | It mixes | Seeds run | It found |
|---|---|---|---|
| `BooksOverDaysTest` | One replica: trades, busts, adjustments, stubs, multipliers, changes of lanes, and splits that are corrected or come with the open | 3,000 | [A lost profit](../bugs/a-correction-after-a-bust-loses-profit.md) |
| `RestrainedOrdersTest` | One replica under reduce-only or a group's shares, through splits and changes of lanes | 3,000 each | [A refilled allowance](../bugs/a-change-of-lanes-refills-the-hedges.md), as it was written |
| `FirmOverDaysTest` | Real processes: changes of lanes, drains, a retirement, renames, splits, multipliers, restraints and a restore, all repeated and some cut off | 2 | Nothing new |

The simulated exchange busts nothing, so busts are only in the first. The last stops comparing a position's profit once a fraction of it was closed.
