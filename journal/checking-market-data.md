# Checking market data against plain books

**The problem.** The tests of the feed compared the handler with its own books, and the sites with each other. Two sites that agree on a false price passed.

## ITCH

`PlainMarket` is a list of orders that trade by price and time. It shares only the message writer with the product. `Hearer` keeps what a strategy would know, and after each message compares its trades, quotes, ten levels and statuses with the list. Anything may be unknown only after a gap. `ReferenceMarketTest` adds losses, a late line, cuts, pauses, restarts of one site or both, nights and fresh sessions. It reads one lane at each site, and a third whose lead keeps changing sites. Five planted breaches are each caught.

Before the fixes, 9 of the first 20 seeds failed. It found [K205](bugs/k205-partial-books-gave-false-quotes.md) again, and [six new faults](bugs/what-a-plain-book-found.md).

**What it leaves out.** No fault outlasts a night. A handler that hears nothing of the gateway from a close until the next open serves the first ticks of the new day under the old, and then again. The first form of the test did that, with nights of under a second. In a cluster the two share a process, and such a site does not lead.

[FIX books](reading-fix-books.md) have a comparison of their own.
