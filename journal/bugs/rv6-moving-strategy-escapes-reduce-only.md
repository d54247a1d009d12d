# A moving strategy escaped a new reduce-only of all

**Found by** a model reviewing the design.

**How it showed.** A strategy that was exempt from `reduce-only --all` changed lanes. The order was given again before it arrived, and it arrived free.

**Cause.** Its baggage said that it was exempt, and not from which order.

**Fix.** The order has one ID in all lanes, that of its command, and the exemption names it. Reading the baggage again after the arrival would not do, since the order can reach the old lane last. A lane also refuses `reduce-only NAME` once the strategy has left.

**Test.** `LaneChangeScriptsTest`.

**Cost.** A field in the entry and in the baggage, from cluster version 4.
