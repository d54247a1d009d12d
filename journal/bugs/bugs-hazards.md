# Bugs found by the hazard tests

| Symptom | How found | Cause | Fix | Test |
|---|---|---|---|---|
| 170 of 2,102 cancellations were in the log but reported nowhere. | `lagging-standby` on 2 cores, where North was itself behind when it died | Only the emitter printed a cancellation, on reading it back. North died first. | Both replicas print it. | `cancellationIsReportedThoughItsEmitterDiesBeforeReadingItBack` |
| A takeover came up to an eighth of the failure timeout after the lease ran out. | A unit test of the moment of the grant | The lease counts from the append and the seat from the commit, so the dead holder still looked ready, was chosen, and was then refused. | A holder whose lease has run out is passed over. | `silentHolderKeepsItsRightForAWholeLease` |
| A file of expired outcomes could show one order as both cancelled and accepted, with no way to tell which counted. | Reading, while testing that file | A cancellation that follows a later grant is void, and grants were not saved. | They are saved. | `outcomesFileShowsThatACancellationCameAfterALaterGrant` |
| The snapshot counter could stay low while strategies stalled. | Reading | It times the work between records, but lines are saved inside the strategy's writes. | Workers also time each record. | `BigSnapshotsCheck` |
| All four lanes had steps of 2.7 to 4.9 ms in the last 3 s of their 2 GB snapshots. | `big-snapshots` | Two lanes halve the pace. The saved lines passed an eighth of the memory, and the snapshots finished at full speed, in 37 s instead of 41. | The budget is a quarter. The next run kept its pace and had no such peak, but was noisier throughout. | `BigSnapshotsCheck` |
| A standby that was 4 s behind had three emitters (H3). | `lagging-standby`, once in CI | To save a commit, a holder starts at the venue's direct answer to its fence. But a replica that has read its grant may still be seconds behind, which waiting for `Fenced` had ruled out. The simulated case only looked before the grant was read. | The direct answer counts only for a replica that read its grant within 100 ms of the news. | `holderThatIsBehindWaitsUntilItHasReadFenced` |

## Open

In that second run all four lanes had one step of 7 to 41 ms as their snapshots began. In the first, the same moment cost
0.4 to 1.1 ms. The machine was overloaded both times. Two untested suspects: page faults on the fresh block for saved
lines, and compiled code being discarded when the write barrier is first taken.
