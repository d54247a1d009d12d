# Reconcile called a long equal to a short

**Found by** a model checking the product from outside.

**How it showed.** The books were long 300, and the file said Short 300 under `Position Side` or `B/S`. No difference was listed.

**Cause.** The reader knew four headings for a side, and ignored any other column.

**Fix.** `StatedSides` knows more headings. Since no list is complete, it also looks at the cells: a file in which any other column or a title seems to call a positive quantity short is refused, with the cause.

**Test.** `BrokerFileTest.aColumnOfSidesGoesByManyNames` and `whatElseSeemsToCallAPositionShortIsRefused`.

**Cost.** A file with no column of sides, in which "Short" means something else, such as a holding period, must have that column taken out.
