# A poller of exports missed intents that were cancelled unsent

**Found by** a model auditing the exports.

**How it showed.** With slow links from the workers, polls that each called themselves complete lacked 19 of 218 cancellations.

**Cause.** A worker dated a cancellation before it was logged, and the end of an export went by the venue's reports alone.

**Fix.** The leader dates a cancellation no earlier than log time and the last logged report, and a lane calls itself complete only up to those. Waiting for every emitter's word instead would let one dead worker stall all exports.

**Test.** `LateReportsTest`.

**Cost.** A late cancellation bears the time at which it was logged. With no newer report, an export ends at log time, which is usually 5 ms old.
