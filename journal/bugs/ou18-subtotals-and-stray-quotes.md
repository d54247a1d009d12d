# Reconcile misread subtotals, titles and stray quotes

**Found by** a model checking the product from outside.

**How it showed.** Rows such as `AAA Total`, and summaries beside their lots, gave false differences. A title "Short positions" was ignored. Two stray quotes swallowed the row between them, and a no-break space was refused.

**Cause.** The reader knew only totals whose cell began with that word, and took any quoted text for one cell.

**Fix.** Subtotals are left out, a summary stands for its lots, and cells lose such spaces. A title that speaks of shorts over unsigned quantities, and a cell that holds other rows, are refused.

**Test.** `BrokerFileTest.sharesCountOnce` and `rowsThatDoNotAddUpOrLieInsideACellAreRefused`.

**Cost.** Nothing.
