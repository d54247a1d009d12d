# The log holds each change's outcome

**Problem.** A change is logged before it runs, and only replicas learn that it failed. Three things stood in for that knowledge: log nodes took a later order as proof that it had not,
a command named the code that it believed in force, and each cancel carried a count of failures through the venue. Two bugs were left (LD11, LD13). After a failed upgrade that kept the jar,
`rollback` did nothing and a repeat undid a later `set`, and listings named the failed jar. The fixes of NO10 and NW10 had the same root.

**Decision.** A worker whose replica has passed a pending change proposes `ChangeEntry.Outcome` until the log shows it. What a rollback returns to moves only when a change takes effect.
Commands that start from the deployment in force wait for the outcome. A pause, a halt and a retirement do not.

| Question | Options | Chosen |
|---|---|---|
| What does the outcome name? | The change's position, or the replica's | The replica's. A replica can be past a second change while its worker still hears of the first, and would then give the second's outcome the first's name. "At this position the last N had failed" is true whenever it arrives. |
| Who keeps the deployment from before? | The lane's summary, or the outcome | The outcome, and only for a faulted strategy. Older summaries lack it, so this also settles a change that an earlier release left in doubt. |
| Does the leader refuse a second change while one is pending? | Yes, or only the command waits | Only the command. A change's number already refuses one made from old knowledge, and older logs hold such runs, so the lane's state must read them anyway. |
| A pause names a deployment | Refuse one that is not in force, as before, or ignore it | Ignore it. The outcome can land between the command's look and its entry, and a pause must not be refused for that. |

The objection in NW10 was that the word may never come. Then no replica has passed the change, and "pending" is the true answer.

**Wrong guesses.**
- That only the leader's own state says whether an outcome is needed. Two sites can go on from older summaries of different positions, so that one awaits an outcome and the other does not. The leader now logs one for each change in a term regardless.
- That the code would shrink by about 300 lines. The guessing went, but the outcome's way through the worker, the leader and the audit trail is new, and older logs still need `Change.replaced` read. Main code grew a little.
- That a cancel need no longer carry the count of failed changes. A failure cancels the open orders at once, so the cancel can be reported before the outcome is logged, and a second change or a retirement
  can keep that outcome out of the log for good. `RollbackTest` met this under load: `export` named the failed jar. An empty jar for every order with no outcome yet would be honest, but two exports would then differ, and some orders
  would never get one. Holding the cancel back for the outcome would delay what makes a fault safe. So the cancel carries the count again, in spare bits that the gateway keeps and the venue never sees, and the audit trail goes by that alone.

**Limits.** At first, the first outcome stood even if the twins differed, and a retirement left it unlogged. [Both are mended](bugs/ld11-one-twins-outcome.md).
An older release's summary has lost the code before an upgrade that failed, while a node that replayed that upgrade kept it, so `rollback` depended on which site led.
The summary cannot get it back, so under the earlier rules replay drops it too, and both sites refuse.

**Tests.** `RollbackTest` on real processes, and `ChangeScriptsTest`. The simulator compares every logged outcome with each replica's at its checkpoints.
`DayScriptsTest` had expected the jar in force before two failed upgrades to be swept after the next one. That was the bug, so it now expects the jar to stay for a rollback, and to go after one more.
