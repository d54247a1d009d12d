# What proves an order's end

**The problem.** An order that ends in the books is never cancelled again, and no limit counts it. Models testing the gateway found three reports that ended an order which still rested (OS3, OS4, PC7), and one that left a rejected order resting (OS7).
Each time `halt --cancel-orders` exited with 0. Four places in `ReportMapping` and `Execution.resting` each had their own list of final statuses.

The two mistakes do not cost the same. An order that is wrongly kept costs a cancel, and at worst an alert and a `settle`. An order that is wrongly ended can fill past every limit. So doubt keeps the order. These choices were reasoned, and none was measured.

## Where the rule lives

| Option | Verdict |
|---|---|
| Mend each list in the mapping | The mapping does not know the order's TimeInForce, its open requests or earlier signs. |
| A check at each step of `Reading` and `Trades` that ends an order | There are about ten, and each needs a branch for the cluster version. |
| One class, `Endings`, rewords a report before the others read it | Built. They are unchanged, and see the status "ended" only where it is proven. |

`RandomReportsTest` now holds the checksum of what release 0.5.0 does with random reports, which shows that version 4 is applied as before.

## Done for Day

The first guess was that LeavesQty decides. It does not: FIX allows 0 there for an order that comes back in the morning. Only the TimeInForce tells.

| Option | Verdict |
|---|---|
| Refuse a longer TimeInForce in `configure` | A dialect can set one too, and the manual allows the tag. |
| Cancel after every Done for Day | The venue refuses that for a day order, again with the status Done for Day. No day order would end. |
| Go by the settings | They may change while the order rests, and say nothing of a dialect. |
| Remember the TimeInForce that was written | Built. If the answer comes on a later connection, the venue's echo or the settings stand in. An order that is still not known to be for the day is cancelled. |

## Refused cancels

The status Rejected on a refusal may mean the order or only the request, and "too late" is also said of an order that waits for an auction. Before, the order ended after 2 s unless an answer showed it resting, so a venue without status requests lost it.
Never ending an order on such words would need an operator for each order that a venue drops in silence. So signs add up. "Unknown order" as a reason is a proof. "Too late", an OrderID of NONE, and an answer of "unknown" are claims. A bare Rejected is a hint.
A claim and any second sign prove the end. Silence and the refusal of a whole message count for nothing.

A venue that gave two such signs of an order that lived still lost it. From cluster version 6, [signs no longer add up](bugs/kn4-signs-added-up-to-an-end.md), and [a table lists the proofs](bugs/fx2-a-replace-ended-a-live-order.md).

The first version read any answer with the status Rejected as the order's rejection. Rereading showed that a venue which answers a cancel under the order's own ID would then lose the order, which the older code had kept. Such a report is now only a hint.

A model testing this then played 29 doubtful ends, and four still lost a live order. Three were a refusal with the status Calculated for an order that had rested under it, the cancel of an ID that a replace had succeeded, and "unknown order" with no status, which was never asked after.
The fourth was a rule of the first version, that a second NONE is a proof. But a venue that words every refusal so only repeats itself, and the rule is gone.

**Tests.** `ProvenEndsTest` and `LastingOrdersTest`.
