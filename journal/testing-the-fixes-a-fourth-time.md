# Testing the fixes a fourth time

Three models tested `dac3ae05` on real processes, with mock venues and feeds. Each find showed at least twice, and passed with its trigger left out.

| Part | Finds | All have a fix |
|---|---|---|
| The core | TR1 to TR3 | [Ticks missed with no gap](bugs/tr1-ticks-missed-with-no-gap.md), [time in another lane](bugs/tr3-time-went-back-in-another-lane.md) |
| Clients and connectors | TW1 to TW12 | TW4 and TW10 are of TR1's kind. TW5 is [a shadow's lost terms](bugs/a-shadow-forgot-an-orders-terms.md). The others have [files](bugs/README.md) under their IDs. |
| The operator's tools | TT1 to TT9 | Each has [a file](bugs/README.md) under its ID. |

Two more models then attacked the fixes, and found three regressions: TU1 and [TV1](bugs/tv1-a-split-leaves-a-share-in-doubt.md) from TM2's fix, and TU2 from TO1's. The scripts of TU1 and TU2 now pass, and TV1 is open.
Their other tries held, once or twice each: FIX refusals and replays, `flatten`, refusals by both twins, gaps, parallel commands, renames, renewed certificates and a witness that returns into a split.

## The promises

The core's tester checked its record of about 60,000 requests under 50 faults. None was lost, doubled or reordered.
Of 361 promises, 171 held, many once and in part. I1, I3, X82 and X132 broke, by TR1 to TR3 and TN1, and 186 were not checked.
P9, S4, B11, I5, I6 and X153 failed while several clusters shared three cores, and held alone. I5 and I6 were rerun with a shorter overload.
The other two testers broke O2, O4, O6, I1, I7, T1, T4, T6, T8, G1, G4, C2, C6, C13, H5 and R1, and some of the manual's, with their finds.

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
