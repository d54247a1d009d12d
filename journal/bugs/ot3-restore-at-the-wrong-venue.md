# A restored strategy traded at the wrong venue

**Found by** a model testing the operator's tools.

**How it showed.** Two venues had a symbol named `CCC`. A strategy on the second came back on the first.

**Cause.** `restore` spelled symbols by name, and that name was not unique.

**Fix.** It spells them by number, which includes the venue.

**Test.** `VenueTableTest.aRestoredStrategyKeepsItsVenueThoughAnotherHasItsTicker`.

**Cost.** Nothing.
