# Why uneven loads let intents expire with no fault

A review saw 23 to 37 intents of one strategy expire in `uneven.toml`, in the peak's first 5 s, and asked whether that strategy needs more than a core. Three of six random mixes had let intents expire too.

**It needs about two thirds of one.** `momentum-391` gets 399,000 ticks a second at the peak, the most of the costly strategies. At a quarter of that rate its worker measured 15 to 21% of a core, in processor time.
`work = "1us"` is 1,000 rounds of arithmetic, and those figures fit 1.5 ns a round.

**It then has no slack for a machine that is short of cores.** In one later run on 32 cores, 125 of 137,526 intents expired. They were caused in the peak's first 6.6 s, and all but one by the three costliest strategies.
In each of those seconds the threads of each of North's workers waited 0.5 to 1.4 s in all for a core. An earlier run lost none.

**Its cost also jumps while its code is cold.** On a busy machine, before the peak, it took 23 to 94% of a core in three looks, and 1% in most others. That fits code that is interpreted until the compiler gets a core.

**The mixes were heavier than they claimed.** `tools.speed.mixes` allows a strategy 60% of a core at 1 ns a round. Counting each strategy's ticks in the mixes of seeds 1 to 10, at 1.5 ns a round, two have a strategy that
needs 86 or 87% of a core, and a third 54%. The records of the six runs are gone, so this shows how such a mix can lose intents, and not that those did so.

Nothing was changed. A strategy that nearly fills a core catches up only as fast as the rest of that core allows, and its intents expire meanwhile, as P7 demands.
