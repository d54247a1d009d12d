# A flatten that failed was recorded as done

**Found by** a model testing access and guards.

**How it showed.** A flatten printed NOT FLAT, and `actions` listed it as `done`.

**Cause.** Any answer that was no exception counted as done.

**Fix.** An answer that is bad news is recorded as `failed`, for every action.

**Test.** `ActionLogTest.badNewsIsRecordedAsFailed`.

**Cost.** Nothing.
