# A flatten that failed was recorded as done

**Found by** a model testing access and guards.

**How it showed.** A flatten printed NOT FLAT, and `actions` listed it as `done`.

**Cause.** Any answer that was no exception counted as done.

**Fix.** Bad news of a flatten, an order or a cancel is recorded as `failed`. The first fix did so for every action. The audit caught that: a halt that is latched but not logged has taken effect.

**Test.** `ActionLogTest.badNewsIsRecordedAsFailed`.

**Cost.** Nothing.
