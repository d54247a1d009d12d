# NA1: an export passed for whole while its lane was late

Found by a tester, in an attempt on the fix of NC14. With a narrowed feed, `export fills` lacked fills that were 12 s old, and exited with 0.

**Cause.** A lane was doubted only if its leader heard nothing at all.

**Fix.** Workers tell the exchange's clock. A lane that is 2 s behind it in an open market is doubted too.

**Test.** `HealthTest.aLaneThatIsBehindTheExchangeIsDoubted`.

**Undone.** With lateness ignored, the test fails.

**Cost.** A field in wire version 3. With no worker in reach, lateness is not known.
