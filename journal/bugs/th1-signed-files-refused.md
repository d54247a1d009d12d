# Reconcile refused files that it had read rightly

**Found by** a model testing the fixes.

**How it showed.** A file with negative shorts was refused for the title "Positions (- = short)", or for a column of gross shorts beside the net.

**Cause.** The new check of sides gave up at the first positive row.

**Fix.** Those two doubts count only if no quantity in the file is negative.

**Test.** `BrokerFileTest.aFileWithSignsIsNotDoubtedForItsTitleOrItsGrossShorts`.

**Cost.** Nothing.
