# A deployment after the close left a run that could not be judged

**Found by** a model that ran the audit on a crowded machine.

**Seen.** Once, `operated-2` failed with "the log deploys no strategy". A `deploy` had ended after the close.

**Cause.** By reading: the nodes run on after the lab has asked where the log ends. A strategy that is deployed then still writes hashes, and the replay, which stops at that end, has no name for it. One that was deployed while the cluster settled had the opposite fault: it was in the log, but nobody had asked for its replicas.

**Fix.** The lab settles again if its last look finds a new strategy. It leaves out the hashes of an unknown strategy past the log's end. The audit counts a deployment that was confirmed after the last look as unconfirmed.

**Test.** `ReplayTest.hashesOfAStrategyDeployedPastTheLogsEndAreLeftOut`. The race was not provoked again on real processes, and the second settling has no test.

**Cost.** None.
