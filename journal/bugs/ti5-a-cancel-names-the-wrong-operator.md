# A cancel named the wrong operator

**Found by** a model testing the core.

**Seen.** One operator rested a manual order, and another gave `pause --cancel-orders`. The audit trail said that the first had cancelled it.

**Cause.** The runtime's cancel of a manual order had the cause `manual`, by which its answer was kept from the strategy.

**Fix.** It has the cause `command`, and the replica knows the order by its ID.

**Test.** `ManualTest.theRuntimesCancelOfAManualOrderIsNotItsGivers`.

**Cost.** From cluster version 4.
