# A repeat after a change of lanes could not say how it stood

**Found by** a model testing the operator's tools, as a lead.

**Seen.** An order or an adjustment that was repeated with its key did nothing, as it should, but the answer was an error and not the first one's result.

**Cause.** Only the keys go to the new lane. The results stay with the retired replicas, and nobody asked those.

**Fix.** A lane remembers under which number a strategy came. `FormerRequests` follows that back to the first lane that knows the key, and asks the replicas there.
Carrying the results along would have put one lane's order IDs into another's books.

**Test.** `LaneChangeTest` repeats an adjustment after one move and an order after two.

**Cost.** `Crossing` has a new field from cluster version 4. With both former workers gone, the answer is the error as before.
