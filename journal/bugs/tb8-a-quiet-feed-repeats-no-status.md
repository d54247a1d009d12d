# TB8: a quiet ITCH feed repeated no status

**Found by** a model testing the connectors.

**Seen.** The feed sent only heartbeats after the open, and a halted symbol's status was still `UNKNOWN` after 10 s.

**Cause.** Statuses and levels were repeated only as messages moved time, so that both sites number them alike. Heartbeats have no time or number of their own.

**Fix.** A quiet handler repeats them every 1.5 s without numbers. From cluster version 4, a leader logs them if it stands exactly where they hold. Numbering them was rejected: the sites cannot agree on how long a quiet has lasted.

**Test.** `feed.SessionsTest.aFeedOfHeartbeatsAloneRepeatsTheStatus`, `SequencerTest.whatAQuietFeedRepeatsIsLoggedOnlyAtItsPlaceAndTakesNoNumber`.

**Cost.** A quiet feed fills the log about as fast with repeats as a busy one, and their batches travel unpacked.
