# Restore turned a short into a long

**Found by** a model checking the product from outside.

**How it showed.** A file said `short` in a column `side`. `reconcile` read -300, and `restore` +300.

**Cause.** Each command had its own reader of positions, and only one knew of sides.

**Fix.** Both use `BrokerFile`.

**Test.** `VenueBookTest.fileAsASpreadsheetSavesItReadsLikeACleanOne`.

**Cost.** Nothing.
