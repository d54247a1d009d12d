# NW2: a strategy of 0.2.0 was lost at its first restart after the upgrade

Found by the tester of the fix of K2. Its `declare` matched 400 symbols against 500 names. From a new snapshot both replicas faulted as they loaded,
and were condemned.

**Cause.** A replica runs `declare` again when it loads, and did so under the snapshot's rules. Those charge for a library's work, which was free when
the strategy started. Patterns were also charged far too much.

**Fix.** A strategy that has started is not charged for that work when it loads. A pattern is probed in one scan.

**Test.** `BudgetsTest.whatStartedUnderOlderRulesResumesFromASnapshotUnderTheNew` and `aLongListOfNamesMayBeMatchedForEachOfThem`.

**Rerun.** The tester's script exits with 0 on real processes, in one run.

**Cost.** A change or a `resume` of such a strategy still runs `declare` under the new budget.
