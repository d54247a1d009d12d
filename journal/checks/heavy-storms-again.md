# The heavy storms, before and after K401's third cause

Each run had ten cores of a machine that did other work, and some shared those with drills or tests. None was on a quiet machine. Each ran once. The figures count the lab's breaches of P9.

| Storm | At `c2252b27` | With [the fix](../bugs/k401-proposals-lost-at-a-full-log.md) |
|---|---|---|
| 999041 | Failed: 180 | Only safe, since the host withheld cores: 53 |
| 999042 | Failed: 1,011, and the status | Passed |
| 999043 | Only safe: 1,190 | Failed the check of the status. The lab found no breach, and the audit 39 expiries, which it did not judge. |
| 999044 | Failed: 4,070 | Passed |
| 999045 | Failed: 1,022, and 65 of the lab's P7, which were not traced | Not run |

999046 and new seeds were not run. Neither checker found an order lost, repeated or reordered.

## What remains

This is how matters stood after those runs.

- **A takeover waits 3 s for one report.** In both runs of 999041 a login closed with "the venue did not send its message N again". In the first, the venue's log shows that it resent that message among 2,200, and its stored copy looks sound. The gateway sent no TestRequest, so it kept hearing the venue. The next connection got the message. Where it was lost is not known. The gateway asks for a gap only once, so asking again when a replay has passed the gap is the next thing to try.
- **A slow login.** In 999043 a link to the venue is 2 s slow for 450 ms. Three strategies' intents expire until the other site has the login, a little longer than the audit allows.
- **The status.** In 999043 North's desk showed a strategy as waiting for the venue while it traded from South. North was cut off from the venue, and its login had moved 0.4 s before.
- **The drill `links` fails.** With a failure timeout of 1 s, a standby whose link was 1.5 s slow counted as ready, so `PartSlow` fired and `StandbyLagging` did not. Its lag leaves out its wait for a renewal, which is the probable cause. A change that compares it with its emitter was not kept, since its simulated test passed without it too.

The drills `exchange` and `disk` passed with the fix.

## Traced afterwards

- **999045's 65 breaches of P7 are K105.** They are one burst, 0.4 s after a Logon. The record of the gateway's writes shows each written at an age of 375 to 376 ms, within the limit of 500. The venue took them 225 to 231 ms later, while it and the lab's links waited for cores. Of all the orders that can expire and arrived over 100 ms late, none had been written past its limit. The lab judges by arrival, and was left so.
- **999043's status** was a true look at a hold of 0.1 s, as the login moved. [The product no longer calls that waiting](../bugs/waiting-while-a-login-moved.md), and the audit was left as it was.
- [The wait for one report](../bugs/k401-a-replay-left-out-a-report.md) and [the drill `links`](../bugs/lagging-a-late-standby-was-ready.md) are fixed.
