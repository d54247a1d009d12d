# NK43: an empty list of halts ended every halt

Found by the tester of the clients. `/api/lift` with `"halts": []` ended all halts. Likewise `/api/resume` with `"restraints": []` ended a runaway that its sender had not seen.

**Cause.** The desk read a missing list as an empty one, and both routes took that for all.

**Fix.** Both keys may be absent, which means all. An empty `halts` is refused, and an empty `restraints` ends no runaway. An empty `seen` still counts as
none given, since a real one has a position for each lane.

`halt` also takes `--operator`, which the manual promised and the command rejected.

**Test.** `OvertakenCommandsTest`, in `resumeEndsNoLaterPauseRunawayOrFault` and `haltsAreLiftedOneByOne`.

**Cost.** None.
