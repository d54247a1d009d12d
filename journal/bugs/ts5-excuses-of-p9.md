# TS5: P9 was excused too easily

Found by a review. Any starved thread, even a compiler's, excused every intent within 2 s, and 11 of CI's 17 audit runs had one. Any alert counted
as telling of an outage.

**Fix,** in the lab's checker and in the audit's alike.

- The lab records how long each process waited for a core, and leaves out the JVM's compilers and housekeeping.
- An intent is excused only if the waits on each healthy way add up to the time that it had left. Earlier waits count until the process has run for as long again.
  Waits as long as the failure timeout also allow for a failover.
- An outage needs an alert that says that orders do not go out. Its 2 s grow only by what the desk and the slowest node waited.
- A run in which waits excuse more intents than were judged fails.

**What failed.** At first the sum alone decided. An independent review planted 10 ms a look at every process, and both checkers passed an expired intent. So the old
trigger is needed as well: some process of the way waited for half a look.

Threads are left out by name, and not picked by name, because Linux keeps 15 characters, and all of a worker's own threads share those.

**Test.** `test_excuses.py`, whose first three tests were the first case, `KeepsTradingTest` and `StarvationTest`. Each rule has a planted breach.

**Cost.** A column in `health.csv`. Older evidence counts each starved look as 200 ms.
