# A desk with an old `cluster.json` left out the new lanes

**Found by** a model testing the operator's tools in this round.

**How it showed.** `reduce-only --all` and `pause *` succeeded while a new lane's strategy traded, and listings passed for whole.

**Cause.** Only the status and halts compared the file with the cluster.

**Fix.** A survey that lacks one of the witness's lanes is in doubt and does not count as led. An order for all lanes is logged in those that are known, and then fails if lane 0's log nodes know more.

**Test.** `PlacementTest`.

**Cost.** One more question after such an order. Listings cannot tell while the witness is out of reach.
