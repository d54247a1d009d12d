# Turns under overload

**Problem.** [The intake](holding-back-a-burst.md) kept a burst out of the log, but a quiet strategy still waited behind it. `CrowdTest` has 200 strategies send 12,000 orders at once into a way that carries 30,000 a second. It runs in simulated time, so its figures repeat, and computing costs nothing there.

| Longest wait of the quiet strategy, ms | One venue | The crowd also has orders for a second venue | Lasting overload of a way a quarter as wide |
|---|---|---|---|
| Before | 145 | 350 | 450 |
| Ranks, and a queue of the round trip and 10 ms in place of 100 ms | 45 | 350 | 270 |
| The state holds bursts too, and a crowd shares one window of free passes | 50 | 65 | 185 |
| All of a site's intents in the log count towards the backlog | 30 | 65 | 95; 130 after other changes to the gateway |
| In the state, a short queue may pass a longer backlog than a long one | 30 | 40 | 130 |

**Why the state must hold some bursts.** A strategy's intents reach the log in order, so the intake cannot hold those for a slow venue and pass those for another. The state has a queue for each venue. It needs the venue's pace for that, so `Pace` is replicated from cluster version 5.

**What failed.** Halving the crowd's free passes made the second case take 220 ms. Each of the crowd refills its own place when its answer comes, so the quiet strategy got one order through for each round trip. A lower threshold for long queues cures that, since the crowd then never fills the last window.

**Why cancels do not simply go first.** A burst is mostly cancels, and would then starve everyone else. So the ranks share the turns four to three to one.

**The presumed queue.** The state took a full window at the venue to cost up to half of an order's age limit. Under overload every order has used over half already, so by reading it would refuse them all after logging them. It now presumes no more than the measured pace allows, and the intake ends such an order before it costs an entry.

**The window in the log.** When the thread is the limit, a quiet order waits for all that is on its way. With 512 intents from each site and their reports, its answer took 39 ms at the median and 109 at p99 during a burst of 185,000 cancels. That was one run of two real gateways in one process, on 11 shared cores, at 31 µs a request. Bursts now get only the places that one commit needs. A second such run gave 32 and 132 ms, so that gain is not shown, and neither is the aim of 50 ms to the venue. An answer passes the log twice, and an order once.

**Slow commits.** On real processes that were starved of cores, a surge to 60,000 a second left strategies without a new order for up to 3.6 s, though no login dropped and the second after it was normal. The head of a long line is just young enough for the intake, and then dies in the log if a commit takes longer than its margin. With commits of 50 ms, simulated, 2,573 of 4,096 places carried an order that went out. The margin now includes the last commit and the login's delay, and all 4,096 do in the same 400 ms. That is the best case: from 0.4 s into the overload, five spans in a row had 3,158 to 4,096, and with a flood of hedges beside it 2,886 to 3,584. What wastes the rest was not traced.

**The silence remains.** With that margin, a second real surge still left strategies without a new order for up to 3.9 s, at 14,000 requests a second. I guessed that a strategy which only quotes spends its few turns on ending expired intents, and made a turn last until it proposes one. In simulation every strategy got orders through with and without that, and the rate was no better. One real run with it carried about 30,000 a second on a quieter host, and its longest silence was 2.2 s. That proves nothing, so the change was dropped. The workers waited for cores in all three runs, and may have been late themselves.

## Limits

- A strategy's own later intents wait behind its burst, as their order demands. Replaces that wait past their age limit expire, so most of a burst of 200,000 does.
- One window of 512 is always allowed, so at a venue that takes 7,000 a second a quiet order can wait over 100 ms.
- Under overload that lasts over 10 s, the quickest round trip includes the queue, which then creeps back up to 100 ms.
- A burst for several venues that waits in the state for over a second, and cannot expire, goes back to its emitter and is sent again. Cancels do not.
- The gateway's own cancels go by strategy, so a small halt waits for a large one on the same login.
