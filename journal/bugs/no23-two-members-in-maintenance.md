# NO23: two members of a lane were both "safe to stop"

Found by the tester of the operator's tools. A log node was restarted during its maintenance, and `maintenance begin witness` then passed. So did two `begin` given at once.
With both stopped, no lane had a leader.

**Cause.** The exclusion rested on a mark in the member's memory. And each `begin` could pass on a look that was older than its own mark.

**Fix.** A log node takes its maintenance from the log, where it already was, and `Cover` reads it at the leader. The witness keeps its mark in a file. `begin` looks again after it has marked the witness.

**Test.** Both tests of `MaintenanceScriptsTest` fail without it. The race has no test of its own. On real processes, the tester's script now passes in both its modes.

**Cost.** Of two `begin` at once, both may be refused, and stay in maintenance until ended. A witness that gets an empty disk forgets its maintenance.

[A later design](../naming-what-was-seen.md) closes what this left.
