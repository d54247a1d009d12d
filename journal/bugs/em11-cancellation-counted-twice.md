# EM11: a repeated cancellation counted twice

**How it showed.** The status counted 239 intents cancelled unsent, of 238. Found by a review.

**Cause.** An emitter that misses the news of a cancellation proposes it again, and `LaneState` counted each entry.

**Fix.** `GrantState` keeps the intents cancelled under the present grant, and a repeat is confirmed but not counted. Each cancellation names the oldest intent in its sender's outbox,
so the list is never longer than an outbox.

**Test.** `CancellationCountTest`, which failed on all three seeds before.

**Cost.** The lane's summary gains the list. A cancellation uses its idle `sequence` field.
