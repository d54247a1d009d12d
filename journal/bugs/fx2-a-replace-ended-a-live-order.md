# FX2: the confirmation of a replace ended a live order

**Found by** a model testing the gateway against venues' published rules.

**Seen.** A venue of FIX 4.2 confirmed a replace with 150=5, 39=5 and 151=0. The books ended the order. 300 rested under a limit of 200, and `halt --cancel-orders` exited with 0 and left 100.

**Cause.** Any report with a LeavesQty of 0 ended its order, unless `Endings` had a rule against that combination. Each of three releases had added such rules. `Fix42` also turned the status Replaced into Filled if a partly filled order had a LeavesQty of 0.

**Fix.** From cluster version 6, `Proofs` lists for each kind of report what proves an end. `Endings` rewords any other report so that it cannot end its order, takes what rests from the books' own arithmetic, and asks the venue.
An order remembers how much had filled when its replace was numbered, so a replace that fills have used up still ends it at once. An answer that calls the order filled, with the books' own total, ends an order that was left in doubt.

The same mistake was in these reports, which ended an order too: a fill or a restatement with the status Partially Filled and nothing left, a bust with the status Cancelled or Filled, a replace with the status Cancelled, a cancel with the status Rejected or with the whole order still resting, and a rejection that may refuse only a change.

| Turned down | Why |
|---|---|
| One more exception, for replaces | It is how the last three fixes went. |
| A check in each place that ends an order | There are about ten, and the next one would lack it. |
| Read OrderQty from the confirmation | A venue that misstates LeavesQty may misstate that too, and the request's text is known only on its own connection. |

**Cost.** One question for each doubtful report, unless an earlier one is unanswered. An order that has really ended on such a report counts towards its limits until the answer or a cancel. A stored order has one more field.

**Tests.** `EveryReportTest` plays about 7,000 combinations of version, open request, ExecType, OrdStatus and quantities against a table of its own. `ProvenEndsTest.aReplaceThatIsConfirmedWithNothingLeftStaysOpen` goes on to the halt.
