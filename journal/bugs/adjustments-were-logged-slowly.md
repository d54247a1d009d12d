# An export lacked adjustments that were confirmed (OP3)

**Found by** a model testing the operator's tools. Three seconds after 80 adjustments in a row, an export had 59.

**Cause.** A worker proposed the next row only when it repeated its proposals, once in half a failure timeout.

**Fix.** A replica that reads one row in the log has the next proposed at once.

**Left.** An export knows nothing of rows that wait at the workers, as they do while both are stopped. Those come in the next export, since rows are selected by the time of their logging.

**Test.** `RebookingsTest`.
