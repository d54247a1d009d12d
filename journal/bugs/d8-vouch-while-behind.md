# D8: a witness that was vouched for while behind elected a site that lacked commits

A lead from reading [the fix of NC2](nc1-nc2-freeing-the-witness.md), which lets a witness with no room be vouched for before it has caught up. With a current disk that is safe.
With an old one, in a split, the witness had heard of South's longer log and still elected North, which lacked committed entries. Any other member would have fetched them first.

**Cause.** The vouch made the witness forget its peers' answers, and vote on its own short log.

**Fix.** Until it has caught up, it votes only for a log as good as those that it has heard of, and the tie-break chooses no other. It keeps no sync counter meanwhile, so a crash does not lose that.
If the site with the better log falls silent, the witness asks for another vouch, which is then the ordinary one for a missing peer.

**Test.** `LastingFaultsTest.oldFullWitnessThatIsVouchedForElectsNoSiteThatLacksACommit` and `fullWitnessAsksForAnotherVouchIfTheSiteWithTheBetterLogIsLost` fail without it,
and so does `commit.pml` with `-DFULL=1`. It was not run on real processes.

**Cost.** In such a split only the site with the better log can lead, until the witness has room.
