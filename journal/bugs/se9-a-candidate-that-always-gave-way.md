# SE9: a candidate that always gave way

Found by seed 710816. One log node took 59 ms a round, with a failure timeout of 58 ms. Its lane went through over 560 terms in 33 s with no leader, although the other two members were sound.

**Cause.** The slow site was the preferred one, and the logs were equal. In each round it was out of touch for a moment, and the other site stood and asked for the witness's vote.
Then the slow site was heard again, and the other withdrew for it, before the vote arrived. Nobody could win that term. The slow site stood in the next, just as the other did again.

**Fix.** A site withdraws for the preferred one once. If nobody has led since, it stays a candidate for as long as the witness's vote may be on its way. It still gives way to a better log, or if it is unfit or its disk is slow.

**Tried.** Never withdrawing also mends the seed, but then a lane can start away from home at an ordinary boot.

**Test.** `WithdrawnCandidacyTest`, which fails without the fix. The seed holds with it. It has not been shown on real processes.

**Cost.** None in safety: the rules for votes are unchanged, and only a candidate's patience differs.
