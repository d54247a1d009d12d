# Upgrading from 0.4.0

Cluster version 4 changes replay, the lanes' state and most of the gateway's state. No kept cluster had a FIX venue, so
nothing showed that the gateway's old log could still be read. The drills upgrade to a patched copy of the same build, so
they could not show it either. A model tested the upgrade against the real 0.4.0, which is `98c6137b`.

## The kept files

`ops/cli/src/test/kept/0.4.0-fix.zip` (3 MB) was written by `KeptFixCluster`, compiled into a checkout of `98c6137b`. Its
nodes were killed while orders flowed. The gateway's log has 537 early writes, and the test venue's files are kept too.
`KeptFixFormatsTest` passed before and after early writes were removed, and with the wall clock 40 days ahead.

It has no old fills on disk. Those begin after 20,000 fills, whose messages would be in each site's logs and trail.

## A rolling upgrade

Real processes on one busy machine ran two market makers, a strategy that follows signals, and one for manual orders,
under two groups. The new build was `f74b4232`. In the mixed states, commands of both releases halted with
`--cancel-orders`, repeated keys, flattened, changed groups and symbols, and read the status.

| Venue | What was done | Result |
|---|---|---|
| Simulated, left on 0.4.0 | Upgrade, a log node killed while mixed, finalize, a split and a change of lanes | Of 13,024 requests none was lost, repeated or reordered. Positions were the exchange's, and both builds replayed to the same hashes. |
| FIX, with over 21,000 fills | Upgrade, each log node killed while mixed, splits, changes of lanes, busts of old fills, every node back to 0.4.0, a second upgrade, and finalize | Of 14,016 requests none was lost, repeated or reordered, and positions were the venue's. |
| FIX, with an ITCH feed | Upgrade, a log node killed while mixed, and finalize | The same for 3,790 requests. The run counts as failed, since one `groups` found no leader in lane 0. That was probably [a handover](bugs/groups-met-a-handover.md). |

The FIX runs had the later builds `c2ea4a32` and `c389fce8`. A first try of each was cut off before its verdict.

Both builds also applied the same gateway logs offline: the kept one, and that of the second run, with 12,341 early writes
and 5,415 forgotten fills. They numbered the same messages, gave the same answers, and made the same summaries wherever
those were compared. Only the roll call is gone, which took no number and concerned the same process's early writer.

## What was found

- `cluster finalize` does not check the simulated exchange. If that still runs 0.4.0, renaming a symbol whose ticker
  another once had fails with "the other end closed the link", since it cannot read `Lineage.reusedNames`. Upgrade the
  exchange too.
- Reading the changes to the formats, the engine and the lanes' state, and most of those to the gateway's state, showed
  nothing else that lacks its gate. Two suspicions were wrong. The price band's new condition is implied by the old ones
  below version 4. A replica's memory has a longer tail, but it stays zero, and 0.4.0 accepts a longer snapshot.
