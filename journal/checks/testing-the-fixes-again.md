# Testing the fixes of 0.5.0 again

This follows [the first tests](testing-0.4.0-and-its-fixes.md), by the same method. The machine was crowded, so nothing here judges times. Each find has [a file](../bugs/README.md).

## At `58fb92d5`

| Part | Finds | What held |
|---|---|---|
| The core | TI1 to TI7 | Four storms, two at a FIX venue: 20,327 requests under 34 faults, none lost, repeated or reordered. Read-only and late archives, a full scratch directory, halts with no majority, and `vouch`. |
| Clients and connectors | TJ1 to TJ11 | 8,168 intents at two venues, with refusals, busts, resends, kills, halts and turns of the day |
| The operator's tools | TK1 to TK6 | 113 random commands through an upgrade from `98c6137b`, against a model that had no limits in shares |

One more storm timed out, and two runs with splits stalled while the machine's load was over 100. Those were not judged.

| Verdict | Promises |
|---|---|
| Held (69) | B1, B3, B4, B6, B7, B8, B11, P1, P2, P3, P4, P5, P6, P7, P8, F1, F2, F3, O1, O2, O3, O4, O5, O6, I1, I3, S1, S2, S4, S6, S7, S11, S13, D2, D3, D5, D6, D8, D9, H1, H2, H3, H4, H8, H10, C8, C13, M2, T2, T5, T6, T7, T13, X32, X79, X80, X81, X89, X106, X107, X110, X127, X132, X157, X158, X175, X186, X187, X203 |
| Broken (14) | B5 (TI1, TI3, TI4); B9 (TI1, TI4); P9 (TI1, TI3, TI4); S5 (TI7); S10 (TI7); S18 (TI6); D7 (TI5); H6 (TI2); H7 (TI2); C2 (TI2); M1 (TI5); T8 (TI5); X164 (TI6); X204 (TI5) |
| Not checked | The other 278 |

Many of those that held were checked only in part.

## The fixes of those finds

Two more models had about 25 minutes of machine time each, so each find showed only once, and some lack a control. The fixers then ran the scripts again, except those of TL8 and TL9.

| Part | Finds | Caused by a fix | What held |
|---|---|---|---|
| The gateway and market data | TL1 to TL4, TL6 to TL9 | TL1, TL4, TL6, TL7, TL9 | Two runs of random orders under faults |
| Books and groups | TM1, TM2, TM4, TM5 | TM1, TM4 | A rolling upgrade from 0.4.0 at a FIX venue, with a halt, a flatten and a split, at `f90278e3` |

TL5 and TM3 come from reading. Nobody has attacked the fixes of TL and TM, those of TI, or those of restores, handovers, late fills, the turn of the day and a feed that falls behind.

## Heavy storms on quiet cores

Of 999041 to 999044 at `58fb92d5`, two passed. 999044 broke P9 417 times, so K401 had a second root. In 999041 a desk called books of 2 s 900 ms old: a gateway that was paused as it started had set its clock from a reading that waited in a socket.

## Leads

- While a change of lanes is cut off, `adjust` and `set` say that no strategy has that name.
- Once, a repeated `set` was refused as "deployed meanwhile", which was untrue.
- With no free inodes, the alert is `DiskStalled` and not `DiskFull`.
- A limit that is set between a wrong split and its correction may be multiplied.
- An acceptance at another price than was asked may be booked at the price asked.
- Faulted strategies and runaways still count in the choice of the side that trades.
- `flatten` may never close an offset between accounts that is larger than `max_position`.
- A change of lanes makes a doubted mark count as sound. An `onSplit` that throws may block a whole restore.

Not tried: twins that differ, a read-only data disk, the dashboard in a browser, renames, self-trade prevention, `settle`, the harness, and going back to 0.4.0.
