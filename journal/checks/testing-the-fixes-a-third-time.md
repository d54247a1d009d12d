# Testing the fixes a third time

Three models tested `c2252b27` on real processes. Two of them ran little beyond their finds, so the connectors and the operator's tools are all but untried.

| Find | Seen | State |
|---|---|---|
| [TN1](../bugs/tn1-a-missed-signal-was-heard.md): a signal that was called missed is heard after a rebuild | Twice, with a control | Fixed |
| TO1: a cancel that is refused with 39=8 and no 102 never ends its order, since `ReportMapping.refusalOf` wants a reason | Twice, with a control | Fixed |
| TO2: a replace that is confirmed at another price is listed at the price asked | Three times, with a control | Fixed |
| [TP1](../bugs/tp1-undoing-a-split-multiplied-a-new-limit.md): undoing a split multiplies a newer limit | Once | Fixed |

## What held

Of 361 promises, 126 held, many of them checked once and in part. I3 and X82 broke in that check, and 233 were not checked.
Three storms, one at a FIX venue, lost, repeated and reordered none of 20,475 requests under 30 faults.
Under a FIX gateway, trading and halts went on with full, read-only, over-quota and hanging data disks, and the storm added failing writes and syncs.
With twins that differed in six ways, positions matched the venue's, and trading resumed after `rebuild`.

## Leads

- `adopt` gave 400 for all 12 suspended strategies. That proved to be the rig's fault: it sent no site.
- Counts of denials differed in two storms, perhaps by the checker's fault.
- Twice, one or two intents were cancelled unsent as a full disk got room, under an age limit of 3 s, on crowded cores.
- Intents expired just after `READY`, once both twins had restarted.
- `ShadowOrders.part` rebuilds an order from before the shadow's start without its auction, post-only and self-trade terms.
- Untried: `rollback` after a change of lanes, and a restriction through a rename, a split and `restore`.
- `sim --fix` seeds 613 and 857 fail at `c55aa1f4` (SIM8). The drill `links` fails at `c2252b27` (LAGGING).
