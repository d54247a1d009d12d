# NK30: a command that was done exited with 2

Found by the tester of clients and connectors. The connection to the desk was reset after the desk had acted. `lift` and `set-positions` then exited
with 2, which says that nothing has changed.

**Cause.** The JDK's HTTP client sends a POST again if the answer is lost. The desk refused the copy, and the command printed that refusal.

**Fix.** `HttpApiClient` turns that retry off. The command exits with 1, as for any outcome that it does not know.

**Test.** `LostAnswerTest`. The mock desk got the action twice before the fix.

On real processes, the tester's script now passes.

**Cost.** A halt is not sent again either. With one desk in reach and no key, a broken connection makes it exit with 1, and it must be given again.
