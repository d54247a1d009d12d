# Positions in the stream

**Problem.** A reader that added up the stream's fills went wrong at the first `adjust` or `set-positions`, and at a deployment or a restore with positions. It had to copy the engine's rules for splits, and could not follow a correction of one.

| Option | Verdict |
|---|---|
| The desk works the shares out from the entries that the trail has. | The log does not say whether an adjustment was refused, or a setting was a late repeat. A setting's shares depend on the day's fills and adjustments. This would be a second copy of the books. |
| Replicas log what a position is. | That entry comes some fills after the change, so each reader would have to keep recent fills and their positions. |
| Replicas keep unlogged shares in their hashed state, one word for each symbol. | No snapshot can lose those. But two changes within a round trip merge, and lose their operators. |
| Replicas log the shares that each entry added, and keep a list until the log has them. | Chosen. Shares add up in any order, so a late row does no harm. |

**How it counts once.** `Rebookings` compares the holdings around a change, an open with splits, and a first `Rules` entry. It also hears of adjustments, and of trades that a split converts. So it knows nothing of the rules for positions. The worker proposes only the oldest entry, and the replica drops that when it reads it in the log. The entries of a strategy therefore rise by position and part, and leaders and readers need to remember only the last one.

The list is not in a snapshot, so no snapshot is taken while it has anything. Otherwise the death of both twins just after a snapshot would lose a row, as it did with denials (Z11). A snapshot that meets such a moment is tried again after a second.

**Older history.** A cluster logs these from version 5 on. A reader that asks for `adjustments` still gets the splits from before then as `symbols` events, and `orderDay` on those fills. Adjustments from before then stay missing. A row at `cluster finalize` for "held less all fills" would close that, but a strategy's sum of fills starts anew in each lane.

**Tests.** `FirmOverDaysTest` now adds up both exports after every command, through splits, corrections, changes of lanes and a restore. `RebookingRecordTest` kills both twins while no proposal gets through. At first it passed without the rule on snapshots too, since twins that are cut off take their next one only after 40 s. `OrderStreamTest` resumes from every cursor, `ManualTest` sets 10,000 positions, and `LaneChangeTest` runs the reader in Python.

**Left.** While twins differ, the first to propose is believed. If the other is then adopted, its books can differ from the rows.
