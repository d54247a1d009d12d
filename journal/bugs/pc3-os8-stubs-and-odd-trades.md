# PC3, OS8: flatten sold into a stub, and one odd trade stopped a group

**Found by** a model checking the promises, and one reading venues' rules.

**Seen.** With the book at 55 / 150 and the mark at 99.99, `flatten` sold at 55 under a slippage of 5%. With the book at 99.99 / 100.01, one late trade at 90 stopped a group for its loss.

**Cause.** `Flattener` called a quote a stub only beyond half or twice the mark, and `Mark` went by the offer being over twice the bid. `Mark` took any trade.

**Fix.** `Mark.isSound` is the one definition. In a book that is not sound, a flatten counts from the mark. If only stubs have ticked, it counts from the position's cost price, moved inside the quotes. A trade outside a sound book by over 1% and the spread moves no mark, unless the tick before it lay out there too.

| Option for odd trades | Against |
|---|---|
| Rely on the venue's flags | A wrong print has none. |
| Move every trade inside the book | If quotes stop and trades go on, the mark stands and hides a real loss. |
| Believe the second odd trade of any time | Two late prints a minute apart stop a group. |
| **Believe the second tick in a row** | A real gap is marked one tick late. Two odd prints with no quote between them still count. |

**A wrong turn.** The first fix passed its unit tests and failed on real processes. A log node starts to follow prices only when a group exists, so it had no quotes to check the trade against. Until such a node has seen a day begin, it checks a lone trade against the replica's mark.

**Tests.** `ManualTest.aFlattenTakesNoQuoteThatItsMarkTakesForAStub` and the case after it, `ValuationTest` and `LivePricesTest`.

**Cost.** A few comparisons for each trade tick, which were not timed. Replicas follow it from cluster version 5.
