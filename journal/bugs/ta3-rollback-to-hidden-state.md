# Code with hidden state was not halted again after a rollback

**Found by** a model testing the core in this round.

**How it showed.** It was halted, upgraded, lifted and rolled back, and then traded on.

**Cause.** The halt's ID came from the code alone, and the log takes an ID once.

**Fix.** The ID also has the position of the change that brought the code, which the replica keeps. So a lifting still outlasts restarts.

**Test.** `HiddenCounterTest`.

**Cost.** A field in the replica, from cluster version 4.
