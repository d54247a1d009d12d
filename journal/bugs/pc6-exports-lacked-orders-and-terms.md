# Exports lacked an order of the day, and terms of every order (PC6, US3)

**Found by** a model checking the promises, and one working as a new user.

**PC6.** An order's day came from the time of its cause. A feed can report a trade from before the open, and an order for the opening auction is made before it. Such an order was in no day's export on day 1, and later in that of the day before, which had been taken already.

Raising the cause's time in the engine would make stale ticks look fresh to the age limit, and would not mend old trails. Starting day 1 earlier would mend only day 1. So the day is now the later of that of the cause's time and that of the order's place in the log, and an order for the opening auction in a closed market has the coming day. The export reads up to the last close by time, as before, and from there on by place.

A second model then found the cancels and replaces of such an order in the day before. They do not name the auction. So one whose order is from the same night goes with the nearer of the close and the open. Until that open is logged, as in a live stream, its `day` is still the earlier one.

**US3.** The rows had no short-sale mark, post-only, fill-or-kill, auction, profile, self-trade group or age limit. These are new columns, and `side` is as it was. They came last at first, which broke two earlier checks that take `multiplier` from the end of the row, so they now stand before it. `sent_time` comes from the FIX request that a report keeps. The simulated exchange keeps none.

**Test.** `ExportedOrdersTest`.
