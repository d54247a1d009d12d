# Testing release 0.4.0, and its fixes

Models that wrote none of the code tested unchanged nodes, as separate processes, against mock venues. Each had three or four shared cores and a failure timeout of 500 ms, so nothing here judges times.
A find counts if it repeats and passes without its trigger. Each has [a file](../bugs/README.md).

## The release, at `98c6137b`

| Part | Finds | What held |
|---|---|---|
| The core | TA1 to TA5 | Orders, positions and exports matched the venue's through two storms, and with full, frozen and failing disks. 2,578 signals were each heard once. Twins that really differed were suspended and mended. |
| Clients and connectors | TB1 to TB10 | 24,518 intents across two venues, under 77 faults: none lost, repeated or reordered |
| The operator's tools | TD1 to TD12 | 12,241 orders beside 570 actions and ten faults, judged by the strategies' own counts. Renewed certificates and HTTPS. |

The core's tester also went through the list of promises. "Held" means only in its own runs, and clears no known bug.

| Verdict | Promises |
|---|---|
| Held | B1, B3, B4, B6, B7, P1, P2, P3, P4, P6, F1, F2, O1, O12, I3, S1, S3, S5, S8, S10, S11, D1, D2, D3, D6, D7, D9, H1, H8, T8, R5 |
| Broken | B5, B9, B11, P8, P9, F3, O2, O4, O6, G4, S2, S4, S7, H2, H7, C2, C10, M1, M2, T5, T7, A5, X32 |
| Not checked | The other 307 |

## The fixes

Four other models had 15 to 30 minutes each. Most of their finds were caused by a fix, or left by one.

| Part | Finds | What held | Not tried |
|---|---|---|---|
| FIX reports, market data, ITCH, mass cancels | TE1 to TE8 | 31,684 fills with busts, corrections and repeats. Five ITCH nights. CO1, CO2 and CO5 at the simulated exchange. | Calendars at several venues, OU2 to OU4, RC8, CL2, CL4, CL8 to CL10, CL15 |
| The gateway's sending, and guests | TF1 to TF5 | About 45,000 requests in three storms, by the venue's record. RC3, K103 and K101. | ST2, SETTLE, RV2, SZ1, SZ2, GW6, RC6, RC7, GW13, JUMP, TA1, CO6, and CO1 and CO2 at a FIX venue |
| Groups, splits and lanes | TG1 to TG6 | Failovers, quiet markets, retired members and six changes of lanes stopped no group. | BK1, BK6, BK7, BK10 to BK13, BK21, K108, K111, OT11, RV4, RV6, Z15 |
| Manual control, desks and restores | TH1 to TH3 | BK2, BK9, CL13, OT12 and TD2, also with backups of 0.4.0 | WB1 to WB3, BK3, SZ3 to SZ5, OT3, OT4, OU6, OU7 |

Nobody has attacked the last fixes of those finds, or checked the promises after them.

## Leads

Seen once:

- After twins that differed were mended, the runtime's cancel of the stray order ended as cancelled unsent. The strategy later made again orders that the wrong emitter had sent.
- With every disk full, a halt exits with 1 and is lost at a restart, but `actions` calls it done.
- At a FIX venue, `LaneWithoutLeader` and `LogHeld` name the wrong cause for a short disk.
- A bust that bears its fill's time makes `positions` incomplete for 10 s.
- A runaway that had been resumed came back paused from a backup of 0.4.0.
- A repeated flatten blames the limits for shares that were bought later.

From reading:

- Under `site-gone` for a stalled disk, that site may emit while only the other's hashes count.
- A leader that rests for lack of room may log no checkpoint for an `adopt`.
- `GatewayClock.giveBackRefutedLead` may make orders look younger, if the venue's clock is ahead and its messages are delayed.
- A lane that stops leading while the sites are apart may leave old claims in `TradingSide`.
- A halt's `Recall` bears no date. A repeat of `login restart` between two connections still renumbers the login.
- If one `apply` both adds and removes a group's members, the leaver is freed before its own change takes effect.
- A strategy in no group books all of a dropped symbol's loss on the day that it adds that again.
- A poller of `export --partial` would repeat rows. `messages_per_second` of 1 to 3 may leave no room for an order.
- A notice of over 512 bytes after each data Logon may keep all market data off.
- A request that is refused for its role is not recorded. A line break in an ExecID reaches the exports.

Not tried at all: read-only remounts, no free inodes, a full scratch directory, a late mount of the archive, a whole day's run, and the timing of alerts.
