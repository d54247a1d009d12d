# Foreseeing a link to the witness that is too thin

**Problem (Z16).** With a witness link of 100 Mbit/s at the peak, the status said in 39 of 47 looks that a site could be lost. Losing one stopped all trading. The forecast went by round trips,
and the link is idle while both sites are sound. When it is not, heartbeats still pass, since batches wait in the log and not in the socket.

| Option | Result |
|---|---|
| A setting for the link's speed | Not built. Its default could not be right. |
| Measure what the witness takes when it is fed | Not built. It may never be fed before the day that counts. |
| Feed it for a while, now and then | Not built. It costs the packing of ticks, and fills a thin link for that long. |
| **Send an empty frame and a burst of filler, and compare their answers** | Chosen. It costs about 2% of the log's pace, whatever else is queued. |

A burst holds 10 ms of the log, twice a second for each site. One that takes under 3 ms shows no limit, and the median of five counts. `SiteCannotBeLost` is raised once the log needs over
four fifths of the limit. A log of under 100 kB/s is not probed, and neither is a link that orders now depend on.

**Wrong guess.** The first bursts were sized at 4 bytes an entry. Where reports outnumber ticks that was a tenth of the need, and no burst showed anything. The leader now tells the other site its pace.

**Not covered.** A link whose provider allows long bursts above its lasting rate looks wider than it is.

## READY beside "not ready"

The headline went by the log's view of the replicas, and the alert by the workers' own answers. The alert also called every replica unready whose worker had merely not answered in time, and searched
the worker's list once for each strategy. Both now ask `RunningReplicas`, and a silent worker is named as silent.
