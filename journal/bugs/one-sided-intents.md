# An intent that only one of two differing replicas made

**Seen.** Two workers' JVMs had different options, and only South's replica saved a sale. After `retire`, North emitted and cancelled all that it knew. `orders` asks the replica that does not emit,
and listed the sale as `cancelling` for good, above its warning that the replicas differ. The venue had never seen it.

**Cause.** An intent leaves the outbox only by an outcome in the log, and only the emitter asks for one. A rebuild makes twins equal again, but a retired strategy's twins stay different.

| Option | Outcome |
|---|---|
| Grant each site in turn | Not built. The leader would have to learn what each outbox holds, and a site that is down would miss its turn. |
| The standby proposes its own cancellations | Not built. Its intent can have the ID of a cancel that the emitter sent, which would then have two outcomes. |
| Adopt the emitter's replica | Not built. It needs both sites, a snapshot and a rebuild, for a strategy that will never run. |
| The emitter logs that it has finished | Chosen. Its outbox is empty only when all that was sent is answered, so whatever the twin holds at `WoundUp` was never sent. A twin that returns later reads the same. |

**Of the same kind,** found by reading:

- The emitter's cancels contradict the twin, and nobody vouches for either again. So the twin could not take over from a dead emitter. It now may, since it can only cancel.
- An order that a wrong emitter sent was not booked if the sound replica's table was full, and so was not cancelled unless a suspension followed. It is now cancelled without a row.
- A replace that a wrong emitter sent left its whole quantity in the books, whatever the venue reported.

An intent that only the standby made had no record in the audit trail at first ([K113](k113-standbys-intent-left-no-record.md)).

**Tests.** `SuspendedStrategyTest` on real processes, and two cases in `WrongOrderTest`.
