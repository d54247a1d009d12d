# Hedges that named joined groups counted for none

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** With 200 broken pairs all hedged by name, `unhedged` listed 7,200 missing shares.

**Cause.** Joining two groups drops the IDs of the later one.

**Fix.** A joined group is marked, and a hedge whose ID is unknown counts for the older joined group in its symbol. If
there are several, it counts like an unnamed order, oldest first.

**Test.** `ExposureTest.hedgesThatNameGroupsCountAlsoWhenThoseHaveBeenJoined`.

**Cost.** It takes effect from cluster version 4.
