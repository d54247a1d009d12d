# Two nodes that cover each other went into maintenance

**Found by** a model testing the operator's tools in this round.

**How it showed.** Two `maintenance begin` at one moment left both log nodes in maintenance.

**Cause.** Only the client checked.

**Fix.** The leader refuses the second. The lanes are asked in order, as for a handover, and a refusal takes the order back in the earlier ones.

**Test.** `AdmissionTest` in `runtime/node`.

**Cost.** One commit after another, in place of all at once.
