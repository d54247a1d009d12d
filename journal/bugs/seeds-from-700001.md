# Seeds 700001 to 722339

22,339 seeds ran, each once, and three failed. That is short of the 50,000 that were asked for, and none ran on the final code. All had the stricter checks of the journal's copies and the trusted start.

| Code | Seeds | Failed |
|---|---|---|
| `463a92aa` | 700001 to 712481 | 710816 |
| `e9a47aad` | 712482 to 716319 | 712569 |
| `75372816` | 716320 to 722339 | 719263 |

| Seed | Cause | State |
|---|---|---|
| 710816 | [SE9](se9-a-candidate-that-always-gave-way.md) | Fixed |
| 712569 | [SE10](se10-log-left-to-one-site.md) | Fixed |
| 719263 | [SE11](se11-log-discarded-on-starting-again.md) | Fixed |

## Slow parts

`sim --slow` played all 512 cases on each of seeds 700001 to 700010, at `463a92aa`. **No intent expired.** Three cases miss the bound on p99 on every seed, so the command exits with 1:
a log process that slows by steps to 12, 25 or 60 ms. Their p99 is 18.0 to 22.0 ms, against about 16.6, [as before](../choosing-the-emitter.md).
