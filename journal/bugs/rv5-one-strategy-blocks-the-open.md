# One strategy between lanes kept the market closed

**Found by** a model reviewing the design.

**How it showed.** A move was cut off, and one of that strategy's symbols was changed. `open-market` failed for all.

**Cause.** Finishing a change of a symbol was all or nothing.

**Fix.** After a failure it is finished strategy by strategy. Only one that could trade on the old terms holds up the open.

**Test.** `InstrumentsTest` in `ops/cli`.

**Cost.** None.
