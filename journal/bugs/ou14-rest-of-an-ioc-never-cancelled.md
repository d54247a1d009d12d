# The rest of an immediate order got no `onCancelled`

**Found by** a model trying faults that outside reports describe.

**Seen.** One report filled 30 of 100 and ended the order. The strategy heard only the fill.

**Cause.** A fill's OrdStatus was not read.

**Fix.** Such a report gives a fill and then a cancellation.

**Test.** `CheckedReportsTest.oneReportMayFillAPartAndCancelTheRest`.

**Cost.** It waits for cluster version 4.
