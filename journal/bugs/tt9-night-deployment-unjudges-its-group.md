# A deployment after the close left its group unjudged

**Found by** a model testing the operator's tools.

**Seen.** A strategy was deployed after a close and given positions. Until the open its group's loss could not be judged, the cluster was not ready, and another member's first order was denied.

**Cause.** A new replica knows no day until its first open. The log node took its reports for those of an earlier day.

**Fix.** A report with no day that was made after the close counts for the day that has closed. One from before the close still does not, since its replica may have missed that day.

**Test.** `GroupScriptsTest.aStrategyThatIsDeployedWithPositionsAfterTheCloseLeavesItsGroupJudged`.

**Cost.** None.
