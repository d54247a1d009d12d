# Ten thousand resting orders, and thousands of requests on one tick

## The problem

A stress case wanted 10,000 resting orders and got 768. Another moved 256 of its 700 quotes on one tick. No option raised either limit.
The first was the size of a table in hashed memory, whose removals moved up to half of its rows. The second was the low byte of the order ID.

## Order IDs

| Option | Verdict |
|---|---|
| Let ordinals spill into the next positions' IDs | No. The ID would name the wrong cause, and `explain`, halts and a fault's cancels all go by it. |
| A wider form only for a strategy that needs it | No. Two forms would live for ever, and the rare one would be the one that few tests meet. |
| **A wider form for all, from version 3 of the rules** | Chosen. It has 4,096 ordinals, and starts at 2^60, above every earlier ID. So an ID says which form it has, and IDs still grow in log order. |

The text keeps its 20 characters. Positions can reach 1.9 × 10^15, which is six years of ten million entries a second in one lane, day and night.
The price is that an ID no longer fits a `double`, which the API never promised. The trail's packer still splits an ID at its low byte, which costs up to half a byte a report, on paper.

Each request writes 11 to 25 words, by reading, so 4,096 would pass an event's 65,536 writes and fault the strategy. Each request past the 256th therefore adds to that budget.

## The table

| Option | Words written by a removal from the middle of 10,000 rows, on paper | Verdict |
|---|---|---|
| One ring | 20,000 on average | Kept up to 1,024 rows, where stored snapshots need it, and scans are quickest. |
| Rows in slots, and a ring of 16-bit indexes | 600 | No. It needs free slots managed, and shifts across words. |
| Tombstones | 1, and a compaction | No. `openOrder(i)` would need a search. |
| **Rings of 128 rows, all but the last full** | 600 | Chosen. It is 30 lines on top of the ring. |

## The default

Every page of a replica's memory is resident, and room for 16,384 orders takes about 4 MB with its outbox, linked groups and missed reports. For 16,000 strategies that would be 64 GB a site.
Leaving unused pages untouched would be the general cure, but loading, filling, scanning and snapshots all assume whole memories, and it was not built.
So a strategy with under 8 MB of state and under 16 symbols keeps room for 1,024. Every other gets 16,384, which includes every deployment with default terms.
The room can be raised while the strategy trades. The lab deploys its examples with the small room, since they keep at most 128 orders open.

With that the stress case rests 10,000 orders and moves all 700, on real processes (one run).
