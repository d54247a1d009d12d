# `groups` failed now and then in a sound cluster

**Found by** `RestoreTest`, in one of three runs of `.ci/run`, and once in a rolling upgrade. `groups` said that a lane had no leader, and exited with 1.

**Cause,** by reading. It surveys the lanes and then asks each leader once. A lane that is handed over in between, as when it goes home after a start, seems to have none.

**Fix.** It looks again for up to a second. An answer about a lane that truly has no leader takes that much longer.

**Test.** Only `RestoreTest`. No test provokes the race.
