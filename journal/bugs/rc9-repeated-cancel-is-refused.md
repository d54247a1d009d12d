# A repeated cancel was refused during a suspension

**Found by** a model checking a record of clients' requests.

**How it showed.** A cancel was done. Its repeat came during a `rebuild`, and was refused because the strategy was suspended, which says that nothing was ever done.

**Cause.** The lane kept no key of a cancel, so it judged the repeat as a new request.

**Fix.** From cluster version 4 it keeps them, in room of their own. A known key is looked up before the suspension.

**Test.** `ManualKeysTest.aCancelsKeyIsKeptOnlyFromItsVersion`.

**Cost.** A lane's summary can hold 16,384 more keys.
