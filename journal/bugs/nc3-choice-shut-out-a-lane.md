# NC3: an old tie-break shut out a lane's majority

**How it showed.** With two log nodes a site, each site lost one. The choice of North stood, so South and the witness could not lead the lane that was left to them. Found by the tester of the core.

**Cause.** A choice ended only if the other site was able in every lane.

**Fix.** It also ends when the chosen site has failed, the other is alone in some lane, and no lane has shown both sites apart for 3 s.

**Test.** `SeveralLogNodesTest.theChoiceShutsOutNoLaneWhenEachSiteHasLostALogNode`.

**Cost.** In that state each site trades its own lanes, as it does after the same two losses with no split. If there is a split, [the choice stands](nc6-split-with-no-whole-lane.md).
