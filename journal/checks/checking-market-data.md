# Checking market data against plain books

**The problem.** The tests of the feed compared the handler with its own books, and the sites with each other. Two sites that agree on a false price passed.

## ITCH

`PlainMarket` is a list of orders that trade by price and time. It shares only the message writer with the product. `Hearer` keeps what a strategy would know, and after each message compares its trades, quotes, ten levels and statuses with the list. Anything may be unknown only after a gap. `ReferenceMarketTest` adds losses, a late line, cuts, pauses, restarts of one site or both, nights and fresh sessions. It reads one lane at each site, and a third whose lead keeps changing sites. Five planted breaches are each caught.

Before the fixes, 9 of the first 20 seeds failed. It found [K205](../bugs/k205-partial-books-gave-false-quotes.md) again, and [six new faults](../bugs/what-a-plain-book-found.md).

**What it leaves out.** No fault outlasts a night. The first form of the test had nights of under a second. A handler that heard nothing of the gateway from the close until the next open then served the first ticks of the new day under the old, and then again. It now leaves them out, with a gap (`ticksThatWereServedPastAnUnheardCloseAreNotRepeatedNextDay`). The other handler cannot know of them, so by reading they would still be repeated if the lead also moved just then. In a cluster a handler shares its process with the gateway.

[FIX books](../reading-fix-books.md) have a comparison of their own.

## Nasdaq's file on real processes

The 10,000 messages of `nasdaq-aapl-2020-01-30.itch50` were sent with present times, one a packet and about 250 a second, to a whole cluster on three cores with a failure timeout of 500 ms. A strategy logged all that it heard, and a plain book in Python read the same messages. That script is not in the repository.

**With the loss of each site.** North's processes were killed at message 2,000 and started at 4,000, and South's were killed at 7,000. The strategy heard exactly the book's 1,089 trades, 1,448 bids, 1,344 asks, one status and 8,710 changes of ten levels, in order and with no gap. It ended on 25 at 320.14 and 100 at 320.30. The first 379 changes of depth came before the session's first repeat, while depth showed as unknown. A first run failed only because the script did not allow for that. A strategy that was deployed afterwards, when only heartbeats came, was told the status.

**With message 3,000 lost for good.** The strategy heard one gap and no more depth. After each later message, both sides were compared: 12,966 were exact, 1,032 were empty and none was wrong. It missed 31 trades, and heard no false one.
