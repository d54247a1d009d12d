# Reading FIX books without guessing

**The problem.** We ask for the top of each book, and venues send what they like. Three pairs of styles send the same messages and mean different books:

| Messages | One venue | Another |
|---|---|---|
| A new bid below the last | The top has fallen | A deeper level (K206) |
| The levels above a pushed one are deleted | It fell off a fixed depth (DEPTH) | It is the best again (CL7) |
| A snapshot with only a new trade | The quotes stand | No quote is left |

Five fixes in a row each chose a better guess, and three of them broke another style.

| Option | Outcome |
|---|---|
| A setting that names the style | Right only for those who know to set it. Kept as `full_book`, for venues whose snapshots do not help. |
| Always ask for whole books | Rejected: it needs another entitlement, and multiplies the traffic of every sound venue. |
| Show an empty side until a snapshot comes | Rejected: a sound venue would lose ticks, and CL7's empty bid would be back. |
| Subscribe again | Rejected: trades between the two subscriptions would be lost. |
| Ask for a snapshot alone, and hold the ticks | Chosen. |

`BookSide` keeps both readings while the style is unknown. A tick on which they differ waits in `Teller` with both values, and all later ticks wait behind it, so their order is kept. The snapshot picks the value. It replaces the book only if it shows what the refreshes cannot have given, since it need not be in step with the subscription.

**What the comparison found.** `ReferenceBookTest` plays 11 styles from books of 0 to 3 levels, with answers up to 12 messages late. It failed the first form twice:

- A deep order that came and went left a book of one level, whose snapshot passed for proof that the venue sends only the top. Proof is now an entry that the snapshot lacks and the venue never deleted.
- If the readings had met again before the snapshot came, the wrong one was picked. What decides then is whether the venue has ever dropped an entry without a deletion.

It then passed 1,000 seeds of each style. A level that falls off a second time before the snapshot comes stays unknown, and shows as an empty side for that moment.

The project's own test venue ended a subscription at a request for a snapshot alone. That was its fault, and is mended. No live venue was tried.
