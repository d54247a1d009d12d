# A replace that ended its order had no outcome

**Found by** a model testing the gateway.

**Seen.** The venue answered a replace with ExecType 4. Exports stayed incomplete until `settle`.

**Cause.** An order's end answered only a cancel.

**Fix.** It rejects the replace that it names.

**Test.** `CheckedReportsTest.anEndUnderTheIdOfAReplaceAnswersIt`.

**Cost.** It waits for cluster version 4.
