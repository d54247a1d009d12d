# Testing the fixes a fourth time

Three models tested `dac3ae05` on real processes, with mock venues and feeds. Each find showed at least twice, and passed with its trigger left out.

| Part | Finds | All have a fix |
|---|---|---|
| The core | TR1 to TR3 | [Ticks missed with no gap](../bugs/tr1-ticks-missed-with-no-gap.md), [time in another lane](../bugs/tr3-time-went-back-in-another-lane.md) |
| Clients and connectors | TW1 to TW12 | TW4 and TW10 are of TR1's kind. TW5 is [a shadow's lost terms](../bugs/a-shadow-forgot-an-orders-terms.md). The others have [files](../bugs/README.md) under their IDs. |
| The operator's tools | TT1 to TT9 | Each has [a file](../bugs/README.md) under its ID. |

Two more models then attacked the fixes, and found three regressions: TU1 and [TV1](../bugs/tv1-a-split-leaves-a-share-in-doubt.md) from TM2's fix, and TU2 from TO1's. The scripts of TU1 and TU2 now pass, and TV1 is open.
Their other tries held, once or twice each: FIX refusals and replays, `flatten`, refusals by both twins, gaps, parallel commands, renames, renewed certificates and a witness that returns into a split.

## The promises

The core's tester checked its record of about 60,000 requests under 50 faults. None was lost, doubled or reordered.
Of 361 promises, 171 held, many once and in part. I1, I3, X82 and X132 broke, by TR1 to TR3 and TN1, and 186 were not checked.
P9, S4, B11, I5, I6 and X153 failed while several clusters shared three cores, and held alone. I5 and I6 were rerun with a shorter overload.
The other two testers broke O2, O4, O6, I1, I7, T1, T4, T6, T8, G1, G4, C2, C6, C13, H5 and R1, and some of the manual's, with their finds.

## After the last fix

The core's tester wrote none of the code. Its scripts were run again, unchanged, at `cb302281`: ten jobs on three cores each, once. All ended, 232 promises held and none broke. Many are checked only in part.
The other 129 were not checked, and the known issues' own stories were not played, so those still break what they say.

Held: A1-A3, B1, B3-B11, C1-C8, C10-C14, D1-D8, D10, F6, G1-G5, H1-H7, H10, I1, I3-I6, M1-M2, N1-N4, O1-O15, P1-P9, R1-R2, R5, R10, S1, S4-S9, S12-S14, S16, S18, T1-T11, T13, X10, X14, X21, X36, X61-X70, X72-X77, X79-X85, X87, X89-X93, X95, X97-X113, X115, X118-X120, X122, X124-X132, X134-X139, X141-X145, X147, X152-X153, X155-X156, X158, X161-X162, X164-X171, X173-X175, X177-X180, X182, X185-X193, X195-X201, X203-X206.

The scripts of TT1 to TT8 pass there too.

A real cluster of `98c6137b` at a FIX venue was upgraded node by node, taken back, upgraded again and finalized. Every step and every check of safety held over 70,159 requests, and the log replayed to its hashes.
**The drill failed on delays:** the median was 23 ms and the longest 303 ms, and about 580 requests were late, around restarts and while South was down. It had ten cores, beside the jobs above, and has not been run on a quiet machine.
An earlier run, on seven crowded cores, was safe too and let about 1,300 intents expire.

Four of the outside stress cases ran. `resting-orders` and `feed-lost` passed. `two-faults` failed by one untraced expiry and the pause in a split, and `site-gone` at the witness's reboot. Both were safe.

## Leads

- By reading, a group's limit that is set after a split was undone is not converted by a real split later that night.
- By reading, a stub bid above half the mark still sets `flatten`'s start price.
- Seen once: a venue that drops its link at night with no Logout raises `StrategyNotTrading` in the closed market.
- A manual action's key gives no outcome once the strategy has changed lanes and its former workers are gone. It still does nothing.
- By reading, a strategy that skips ticks can lose some untold while it catches up (`TickRation.giveTurn`).
- By reading, pulled quotes and a suspension's mass cancel never reach a shadow's own orders.
- Seen once: `export orders` for day 1 left out an order that a tick from before the open had caused.
- `apply` during a change of lanes is refused with a misleading cause.
- A command that runs without a desk can leave the next one waiting 3 s for its turn.
- When lanes are added, `cluster configure` says to restart the desks, against X154.
- Untried: roles, a firm's own certificates, dialects, several venues, added lanes, `rebalance`, damaged backups and the dashboard.
