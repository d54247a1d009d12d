# Commands took a suspended strategy for a running one

A lead from the rerun of LD4, shown on real processes. `resume` said "is running" and exited with 0 while the strategy was suspended. `upgrade`, `rollback` and `set` exited with 0 too.

**Cause.** They asked a replica, which takes each change and knows only of faults. A suspension is the log's verdict. `retire` and `pause --cancel-orders` also went by a replica's open orders,
though a suspended strategy has no emitter to send cancels, and one replica may list orders that were never sent.

**Fix.** Each command that changes a strategy says that it is suspended, and exits with 1. It first waits out a rebuild that an operator has ordered. `retire` needs `--keep-positions`, and has the exchange cancel the orders through a halt.

**Test.** `SuspendedStrategyTest`, on real processes. Without the fix it fails at the first `resume`.

**Cost.** That halt stays in the status until it is lifted. As with `halt --cancel-orders`, the exchange does not confirm the cancels. `rebuild` still returns once its order is logged, and says so: a repeat after a timeout would start the rebuild over.
