# The checker dated a rejection by a request at another venue

One overloaded run of `orders.toml` broke P1 for 2 of 1.9 million intents: a replace "was rejected unsent, while its order rested".
Its evidence was not kept.

The gateway may reject a replace that has held up later orders, and the strategy is told. The checker cannot see when that
happened, so it took the time of the strategy's next request as the latest possible. That holds within one venue only. `orders.toml`
was the first run with eight, and a strategy's next request at a healthy venue says nothing about its queue at a stuck one.

**How it was shown.** Three runs with eight venues did not bring the breach back: one overloaded, one with a slow venue, and one
with North cut off. The examples replace only orders that have no request pending, so a stuck replace is rare. But the third run showed
the wrong date on cancels: the checker put rejections 54 ms after their cause, when the next request at their venue came after 459 to 2,816 ms.
`FixVenueTest.aRequestAtAnotherVenueDoesNotDateARejectedReplace` plants the case. The checker now follows each strategy at each venue.

**What stays possible.** Causes are not in order of time: an intent that a late report caused can be older than the replace ahead of it.
The gateway then rejects the replace once that intent has used half of the time that it had left, which can be under 100 ms. The checker
would call that a breach too. It was not loosened, since no run has shown the case.

No other path was found by which the gateway rejects a replace of an order that it holds to be resting, apart from a close and a
dialect's refusal. Neither was in that run. So the product was not changed.

**The breach came back with the mended checker, so this is not the whole cause.** One of three short runs of `orders.toml` at `1620fe1f` (seed 824478, a quiet host) had it for one intent,
probably in the first 0.1 s of a cold open. That evidence was not kept either. Two shorter runs that kept theirs did not show it. By then the gateway also rejected a change on a lost login at once,
and a holder that stalls for 100 ms counts as lost. The checker excuses that only after a fault or a wait for a core. That is a guess. `explain` gives a rejection's reason, so the next step is to repeat cold opens with `--keep`.
