# NK5: a strategy that was resumed on a later day traded before it heard `onOpen`

Found by the tester of clients and connectors. It got up to 27 ticks of the new day while its state was still yesterday's, and their orders filled.

**Cause.** A change ended the fault at once, but the missed close and open were told only at the next clock entry.

**Fix.** They are told before the first event of any kind.

**Test.** `ChangeTest.fixedCodeHearsOfTheNightBeforeItsNextTick`. The first case, the tester's script, now passes.

**Cost.** Version 2 of the rules.
