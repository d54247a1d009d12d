# Letting orders and reports gain fields

## The problem

An order's flag byte was full, and its small fields were packed by hand in three places: the wire, the seal and the outbox. A report had no room for an execution ID or a reason,
and a replica took any type that it did not know for a rejection. The outbox is hashed memory of a fixed layout, and the trail and the exchange's journal have slots of a fixed size.

## Options

Nanoseconds of CPU to write and read one report, as the median of 15 rounds of a million, in three alternating runs. The machine was busy, so only the pairs compare.

| | No details | With an execution ID |
|---|---|---|
| By hand, with details by `Codec` | 30, 40, 45 (110 bytes) | 85, 123, 119 (134 bytes) |
| SBE 1.38.1 | 40, 58, 52 (119 bytes) | 68, 65, 75 (134 bytes) |

SBE lost each pair without details, which is every report of the simulated exchange and every acceptance. It won each pair with them, by up to 60 ns, which only the gateway pays, once a fill.
It also generates 2,996 lines, and the old layout would have to stay beside it for stored logs. It was not taken.

A second, longer order was the first plan. It needs a second table of rows behind the outbox, moved on each removal, and wider slots in the trail and the journal.
But the last eight bytes of an order were already the outbox's word of codes, and three of them each held an enum of two to four constants.

## What was chosen

- **An order's small fields are one word**, packed in one place. The short-sale mark and fill-or-kill took two of its spare bits, and about 15 are left. No size or hash changed.
  A reader refuses a bit that it does not know: skipping it, as SBE's readers do, would send a short sale as a plain one.
- **A report may have `Details` behind it.** Replicas and the leader skip them. The trail copies them unread into the slots behind the report's own, so its index and old volumes are as they were.
- **An accepted replace leaves what its report says**, from version 3 on. A FIX venue counts totals, so a fill that crosses a replace leaves less.

## The second round of fields

The auction, post-only, the self-trade group (7 bits) and the profile (6 bits) took the rest of the word's high half.

A strategy's 64-bit tag had to reach the log, for exports, and no bits were left. But a new order's root ID only repeats its own. That word now holds the ID plus the tag, behind one flag, so no size changed.

The simulated exchange's journal has no room for details, yet it must say why it cancelled an order. So a reason shares the byte of the report's type, and replicas read it in place.

Accounts and tags go by a number, not a name. A name would have to be looked up where the strategy runs, and the venue's settings are not in the lane's log.

## Limits

A field as wide as a stop price does not fit, and still needs the second table. Details cost the trail 134 bytes for each 108 of theirs.
