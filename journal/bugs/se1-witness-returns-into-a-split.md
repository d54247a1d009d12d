# SE1: both sites traded when the witness came back into a split

Found by playing `SplitScriptsTest` on other seeds than its own. The sites had been apart for over 3 s when the witness woke, or its links healed. On about one seed in five,
both sites then sent orders, which P5 forbids. The witness shut one out within milliseconds, but its lease had begun.

**Cause.** The witness's links come back one by one. A lane in which only one site had been heard counted the other as gone, so each site could win the lane in which it was heard first.
A site that had won one lane could also lose the choice to the other, whose links were all back sooner.

**Fix.** After it has been in touch with neither site, the witness helps only one at a time (`Comeback`): the better, and then the one that leads a lane. That lasts as long as
the patience before any choice, or until either site hears the other. The usual rule then keeps a site that is able and leads.

**What failed.** Helping the site that is heard first. That could be the one with the shorter log, which `ElectionTest` caught.

**Test.** `WitnessReturnsTest`. Five of seeds 1 to 24 failed so before the fix, with unlike sites. Seeds 1 to 72 hold with it, with sites alike. It was not run on real processes.

On later code that test passes without `Comeback` too. Links that are dialled anew come back one lane at a time, and the first lane of the later site settles the provisional choice for the earlier one, which is then kept.
`Comeback` decides only if all of the later site's lanes are heard in one round, while the earlier leads only some. `ElectionTest.witnessThatReturnsIntoASplitStaysWithTheSiteThatItHelpedFirst` has links that outlive an absence of 0.7 s.
Three of its five cases fail without `Comeback`, which is the mutant `NO_COMEBACK`. No case was found in which it matters more than 3 s into a split.

**Left at first.** After an absence of under 1 s, early in a split, both sites still lead. If their links return within a round trip of each other, the witness can take the batches that waited on both before it counts either site as in touch.
Both then trade for a moment. That was seen 0.8 s into a simulated split, within the 3 s that P5 allows.

**Cost.** A lane that only the other site can lead waits that long: 175 ms at the default timeout. Links that come back further apart are a choice that passes on, and the former site then stops within its lease.

## An attempt at the rest

`WitnessReturnsTest.onlyOneSiteTradesInANewSplit` showed it on 2 of 90 seeds. In one, the provisional choice changed within milliseconds, after the witness had helped the first site.

The attempt began the witness's grace at the first frame that it heard, and kept the provisional site if that said that it led or had the witness's vote. One of 200 seeds still failed: South committed
and got its leases just before the witness chose North. Two cases of `ElectionTest.witnessThatReturnsIntoASplitStaysWithTheSiteThatItHelpedFirst` broke too, so it was undone.

## The fix of the rest

It had two causes.

1. The witness acknowledged waiting batches before the tie-break counted their site as in touch. Now it tells a site nothing until the tie-break has seen that site in touch.
   With this alone, 1 of 200 seeds still failed.
2. There the other site stood on a pre-vote from just before the provisional choice. Its new term deposed the site that had been helped, which then led no lane, and the choice passed on while its leases ran.
   Now a provisional choice that has led a lane is kept while it is in touch.

**Test.** `ElectionTest.witnessThatReturnsIntoANewSplitLetsOnlyOneSiteCommit` fails on its first seed without 1. `WitnessReturnsTest.onlyOneSiteTradesInANewSplit` keeps the three seeds that failed, of which 54 needed 2.
Seeds 1 to 400 of that story hold. It was not run on real processes.

**Cost.** After a site has not heard the witness for a failure timeout, its first commit by way of the witness can take one more round trip.
