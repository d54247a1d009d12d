# Exports kept a multiplier after it was corrected (OP2)

**Found by** a model testing the operator's tools. A share was configured with the multiplier 100 by mistake. After that was taken out, later fills were still exported with 100.

**Cause.** `LoggedSymbols` noted plain terms with no position, and believed them only before the first other terms.

**Fix.** Plain terms that follow configured ones are kept with their position, as any others are.

**Test.** `LoggedSymbolsTest.aMultiplierThatIsTakenOutOfTheSettingsEndsWithThatChange`.
