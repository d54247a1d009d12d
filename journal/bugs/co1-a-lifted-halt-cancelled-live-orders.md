# CO1: a lifted halt cancelled live orders

**Found by** a model testing the core. A standby was paused, or its link to the exchange was silent, through a halt and its lifting. It then cancelled the emitter's new hedge.

**Cause.** A mass cancel said nothing of its age. The halt can be late on its way to the worker, and the cancel on its way to the venue.

**Fix.** Each mass cancel bears the venue's time at which its reason was last known to stand, and takes no order that was caused later. For a halt that is when the worker last renewed its lease.
It asks again once it has heard the log anew and the halt still stands, or after a second without the log. [TI1 and TI4](ti1-ti4-a-mass-cancel-was-dated-too-late.md) corrected the dates. A venue says in its echo whether it reads dates, since the simulated exchange may stay on the former release.

| Rejected | Why |
|---|---|
| An epoch | A halt must cancel with no grant, and a cut-off worker's epoch is old. |
| The standby's position in the log | It would spare the newest orders of a dead emitter. |
| The operator's clock | Nothing else depends on it. |
| The IDs of lifted halts at the venue | Exact, but each new emitter and each restarted venue would have to be told them all. |

**What remains.** A worker that reads a lifted halt late, and then reaches the venue but no log for a second, still cancels. It cannot tell that halt from a new one, for which H6 demands the cancel.

**Cost.** If a halt reaches only a worker that is cut off from the log, orders from after the cut are cancelled a second later.

**Tests.** In `HaltScriptsTest`: `aStandbyThatIsLateWithALiftedHaltCancelsNothing`, and for H6 `aStandbyThatIsCutOffCancelsTheOrdersThatItNeverSaw`.
