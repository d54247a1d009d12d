# TI6: a retired strategy kept a live one from its guest

**Found by** a model testing the core. A log node was down, and each site lacked a different worker. Nothing traded, though a guest could run the only live strategy.

**Cause.** `SoleSite` counted retired, paused and halted strategies like those that trade.

**Fix.** Those only break a tie, since they may still have cancels or manual orders to send. The record that a change of lanes leaves behind is retired, and so is covered. A faulted strategy or a runaway still counts in full, since a lane's state does not know of that.

**Cost.** In that double fault, a stopped strategy's cancels can wait while live ones trade from the other side. A halt's cancels need no emitter.

**Test.** `GuestWorkerTest.stoppedStrategiesDoNotKeepALiveOneFromItsGuest`.
