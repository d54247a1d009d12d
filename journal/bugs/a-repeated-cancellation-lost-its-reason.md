# A repeated cancellation lost its reason

**Seen.** After a restart, an export gave an unsent intent's reason as `unknown`.

**Cause.** An emitter proposes a cancellation again if the first was lost on its way to the log, as when a log node restarts. It remembered only the intent's ID. A lane also counts every reason but `halted` as an expiry, so a halt's repeated cancellations counted as such.

**Fix.** `Cancellations` keeps each reason until the cancellation is committed. Working the reason out again would be wrong: an intent that a halt held back has often expired by then, and a venue's refusal leaves no trace in the outbox.

**Test.** `EmitterTest.repeatedCancellationGivesTheReasonOfTheLostOne`.
