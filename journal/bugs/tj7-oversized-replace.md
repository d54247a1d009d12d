# A venue that counts anew got too large a replace

**Found by** a model testing the connectors.

**Seen.** 60 shares were to rest and 100 did. The trim asked for 100 again.

**Cause.** A replace always added the fills so far.

**Fix.** From version 4 the gateway learns this from the first such answer, and unlearns it from one that counts fills.

**Test.** `CheckedReportsTest.aVenueThatCountsAnewIsAskedOnlyForWhatIsToRest`.

**Cost.** The first such replace is still too large for a round trip. Nothing shows the habit sooner.
