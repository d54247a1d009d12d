# A halt looked every order up at each clock entry

**Found by** a model testing a firm's size in the simulator. With 10,000 orders in each of ten strategies, this took half of all CPU time during a halt.

**Cause.** While any order was left, each clock entry tried to cancel each one again.

**Fix.** `OpenOrders` remembers below which ID all orders are being cancelled. A cancel that fails lowers that ID. The scan also ends at the first cancel that finds no room. The ID is no part of the state, and the same cancels are saved, so replay does not change.
