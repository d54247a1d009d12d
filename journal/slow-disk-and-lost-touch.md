# A slow log disk, and a witness that lost touch, tried again

Two losses of intents on separate machines had no proven cause. Each was tried once with every node on one machine that was busy with other work, with 40 strategies and the reference links. Neither came back,
so neither cause is shown.

| Seen before | Tried | Result |
|---|---|---|
| A log disk at 100 operations a second let 4,320 intents expire. | North's syncs took 10 ms longer for 25 s, at 1,000,000 ticks a second. | None of 103,999 intents expired. The longest waited 148 ms. |
| With South down, North and the witness lost touch for 1.9 s. | South lost power three times in 60 s, for 20 s in all. | The exchange never went more than 192 ms without an order. 418 of 163,996 intents expired, which the lab put down to a lack of cores. |

The three cases of the sweep that waited 274 to 413 ms were not run again.
