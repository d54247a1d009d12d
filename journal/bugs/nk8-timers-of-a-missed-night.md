# NK8: the timers of a missed night fired after the next open

Found by the tester of the clients. The same held for any backlog that came in one round: its timers fired behind all its ticks, and behind the close.

**Cause.** Time was told only from heartbeats, and once a round. A backlog has no heartbeats.

**Fix.** The sequencer tells the time up to a session, and up to any tick that is 100 ms past the last clock entry. It crosses a silence in steps of 100 ms, or in 1,000 steps if that is fewer, and logs waiting reports among them.

**Test.** `SequencerTest.nightThatWasMissedIsToldInStepsBeforeTheOpen` and `backlogOfTicksThatComesInOneRoundHasClocksAmongIt`. Both failed before.

**Cost.** A timer's orders in a backlog are now as old as the timer, and expire like those of its ticks. A timer that repeats more often than the step fires less often than it would have. Replay is unchanged, since only the log's content differs.
