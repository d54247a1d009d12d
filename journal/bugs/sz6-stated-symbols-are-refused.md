# A cluster file could not hold the stated number of symbols

**Found by** a model testing sizes and stress.

**How it showed.** `cluster configure` refused 16 venues of 10,000 symbols.

**Cause.** The file was read under the usual limit of 1 MB.

**Fix.** It may have 32 MB.

**Test.** `VenueTableTest.twoVenuesTakeAllTheSymbolsThatTheyMayHave`.

**Cost.** Nothing.
