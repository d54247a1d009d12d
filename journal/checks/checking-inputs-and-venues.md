# Checking signals, manual control, the feed and several venues

A model that wrote no product code wrote the checks and chose the scenarios. Another ran them on `6d2e9d1e`, on real processes, as four streams of 8 cores. Each ran once, and no check, limit or seed was changed.

**No order, tick or confirmed signal was lost, repeated or reordered, and no position was wrong.** Three of 35 runs failed, all at a FIX venue with an ITCH feed and operators at work.

| Options of `python3 -m tools.audit run` | Runs | Failed |
|---|---|---|
| `--probed --seeds 995001..995005 --operated 995011..995015` | 10 | 0 |
| `--surges 995021..995023 --grouped 995025..995026` | 5 | 0 |
| `--itch --seeds 995031..995032`, `--surprises --seeds 995035..995035`, `--systematic --only 'guest-north-then-*'` | 5 | 0 |
| `--surprises --storms 995041..995043`, `--takeovers --shard 1/3` | 8 | 0 |
| `--fix --itch --seeds 995051..995051 --operated 995055..995056 --grouped 995058..995058 --storms 995059..995059` | 5 | 1 |
| `--fix --itch --operated` with 990011 and 990125, which had failed on a busy machine | 2 | 2 |

They had 635,103 intents, 133,251 confirmed signals, 638 manual orders, 899 takeovers of a strategy and 63 of a login. In 34 of them some process waited 100 ms for a core.
Two storms at two venues passed, and so did the takeovers at QuickFIX's executor. The short set had passed at `e4eb80bb`.

## What failed

| Runs | Breach | Cause |
|---|---|---|
| 995056, 990011 | 2 and 29 orders reached the venue after a halt was confirmed, the first of them 0.15 s after it. | By reading: workers had handed them to a gateway that was cold and behind, and a halt's answer did not wait for the gateway. [It does now](../bugs/orders-passed-a-confirmed-halt.md). |
| 990125 | Five strategies did not trade again within the limit, and the lab had too few cores to judge P9. | Not found. Both log nodes and the venue had just restarted. The first orders came 7 s after the last fault. |

## Not checked

Upgrades, added lanes and moves between lanes ran only in their author's drills. `--itch --storms 990003..990003` and `--itch --seeds 990073..990073` had failed on timing on a busy machine, and were not run again. No verdict was drawn up for each promise.
