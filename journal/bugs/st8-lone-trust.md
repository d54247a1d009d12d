# ST8: a lone replica's divergence became trusted

**Showed:** North diverged while South was declared gone. South then copied North's state, or the strategy ended as "not deterministic", though South's snapshots and the whole log were there.
Found by a review.

**Cause:** a snapshot was trusted or not, and lone hashes earned the same mark as compared ones.

**Fix:** a snapshot has a `Proof`: none, alone or twins. `Agreement` records whether its last hash was lone. A loader takes lone state only when neither a snapshot that both vouched for nor the
strategy's start can be continued, and then raises an alarm. A replica built without lone snapshots deletes them. A later comparison promotes them.

**Tests:** `LoneStateScriptsTest.siteThatWasGoneDoesNotCopy...` and `divergenceThatAReturningSiteFindsIsMended` are the review's cases. Both fail on the code before the fix, on three seeds of three, and pass.

**Cost:** a site that returns replays the log that it missed, where it used to fetch a recent snapshot, so its strategies are longer without a standby. The header's mark has a new value, 2, which earlier releases read as untrusted.

**Where no evidence is left.** At first only the worker's alarm said so. The worker now has the lane log `LoneStateCopied` before it builds the replica, so the mark outlasts every restart.
The status, `show`, the metrics and the dashboard show it as `copied`. No later comparison can check the past, so it stays until the strategy is retired, and raises no alert.
`statusNamesAStateThatNoTwinHasChecked` failed before this, and passes. It was not run on real processes. Such a load now needs a leader in its lane.
