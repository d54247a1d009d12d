# KN4: two doubtful signs ended a live order

**Found by** a model reading the known issues.

**Seen.** A venue refused a cancel as too late, as in an auction, and found no order by a question. The books ended the order, and `halt --cancel-orders` exited with 0 while it rested.

**Cause.** `Endings` added signs up, and two that each prove nothing made a proof.

**Fix.** From cluster version 6, a refused cancel ends its order only if it calls the order ended or unknown (`Proofs.isGone`). "Too late" and a bare Rejected never do, whatever a question brings, and the cancel goes again.

A first version left an order open for good if the venue rejected it while a cancel was on its way, and then refused that cancel as too late. FIX seed 13 showed that. Such a rejection now counts once the cancel, and any question that it crossed, has had an answer of its own. Only an answer that finds the order resting undoes it, since a fill may be a late copy (FIX seed 474).

**Left.** One pair stays, for [venues that give no reason](to1-cancel-refused-with-no-reason.md): a refusal with the OrderID NONE and no reason, and a question that is answered with "unknown". Both are FIX's own words for an unknown order. They count only from the second cancel, so a refusal that passes loses nothing.
A venue that says both twice of a live order cannot be told from one that has dropped it. Without this pair, each order that such a venue drops would need an operator. `aLiveOrderOutlastsAVenueThatFindsItByNeitherCancelNorQuestion` is expected to fail.

**Cost.** An order that a venue has dropped, and then only calls too late, needs `settle`. One that ends by the pair takes 2.5 s longer.

**Tests.** `ProvenEndsTest.doubtfulSignsDoNotAddUpToAProof` and `aRejectionMeantTheOrderIfAllElseGetsAnAnswerOfItsOwn`.
