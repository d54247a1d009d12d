# NK6: a replaced market file swapped symbols' names

Found by the tester of the clients. After the exchange's file was replaced in place, positions showed under other symbols' names.

**Cause.** A symbol's number is its rank in the file, and the configuration held only the file's path.

**Fix.** `configure` records the names and a digest of the ticks. The desks use those names, and the exchange and `configure` refuse any other file.

**Test.** `ListingTest.aMarketFileThatIsReplacedGivesNoSymbolAnotherName`.

**Cost.** A new key in `cluster.json`. A cluster of an earlier release gets it at its next `configure`.
