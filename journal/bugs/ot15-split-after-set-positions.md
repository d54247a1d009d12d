# A flat retired strategy still owed a finished split

**Found by** a model testing the operator's tools.

**How it showed.** After a split, `set-positions` gave a flat retired strategy its new shares. The open multiplied them again.

**Cause.** A change of a symbol passed over retired strategies with empty books, and a later change of their books kept the old terms.

**Fix.** A change of a symbol reaches every retired strategy that has it, and `set-positions` brings today's terms along.

**Test.** `InstrumentsTest` in `ops/cli`.

**Cost.** One more logged change for each such strategy.
