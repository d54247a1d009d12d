# ST12: a flipped bit in a data set suspended its readers

Found by a review. Both readers ended as "not deterministic".

**Cause.** A loaded data set was never checked again, so each rebuild read the same damage.

**Fix.** Data sets have [checksums](st1-flipped-bit.md) as state does, and are scanned against their hash before a suspect replica is rebuilt. A damaged copy spoils its readers, and is fetched again.

**Test.** `FetchingTest.damagedDataSetSpoilsItsReadersAndIsFetchedAgain`, which fails with the check taken out.

**Rerun.** `flipped-bit-in-a-data-set.sh` exits with 0.

**Cost.** An eighth more memory, and room for two copies until the last reader of the damaged one is gone.
