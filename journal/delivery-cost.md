# The cost of one delivery on an uneven mix

No cheaper delivery was found. A checkpoint got about a fifth cheaper.

`DeliveryBenchmark 8000000` runs 100 example strategies of 8 MB on one thread, five of them with baskets of 1,000 symbols. The machine was busy with other work, and
single runs of one build ranged from 113 to 194 ns. So the builds were loaded side by side in one JVM, and took turns pass by pass, timed by the thread's CPU clock. Each figure is
the median of 50 passes. These runs predate replay on many threads.

| Build | ns a delivery, in five JVMs | µs to hash all 100 twice |
|---|---|---|
| Before | 97, 114, 93, 105, 108 | 319, 479, 309, 356, 417 |
| **Prices are saved only if a tick has come** | 101, 118, 94, 102, 109 | 266, 353, 250, 338, 333 |
| That, and `Memory` reads its words without going through `Block` | 95, 114, 91, 98, 109 | 266, 306, 233, 294, 336 |

The third gains about 3%, and puts raw memory access in a second class. It was not kept.

The guess had been that the hash's upkeep was the cost. In a flight recording, the hottest lines were waits for memory: the prefetch of the model's word (152 samples), the strategy's own table
of quotes (115) and its model (135). The hottest lines of `WordHash` had 43.

The fix for B2 moved the noting of prices from once a tick to once a delivery, into each replica. Taking that line out changed nothing: 105, 110 and 107 ns against 104, 108 and 111.
Saving the prices is two thirds of a checkpoint's hashing: about 100 µs without them, against 304 to 372.
