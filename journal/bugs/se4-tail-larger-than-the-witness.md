# SE4: `site-gone` could not free a small witness after a new term

Found by the simulator (seeds 115768 and 1795 at the time). With a site away and the witness full, the leaders went on appending, and then a new term began. Nothing ever committed again.

**Cause.** A term commits only once its first entry is at two members. That entry lay behind more uncommitted log than the witness could hold, and the witness drops only what is committed.

**Fix.** A leader leaves at most half of its lane's share of the witness uncommitted (`WitnessShare`). The first form knew only the configured quota, and began only once the other site counted as away.
So a small disk stayed full, and so did a small quota after a burst. The witness now says how much it can hold, if that is under 32 MiB a lane.
Its quota and its disk's size always bind. What other programs have taken of its disk binds only while the other site stores nothing, or a full witness would slow two sound sites.

A tester then showed it still stuck on real processes (NY1). The feed may send an eighth of `log_memory` ahead, and those ticks were logged past the bound. The bound was also forgotten while the witness was down.
Now the feed's window fits the bound, ticks beyond a quarter more are asked for again, and the witness's last word stands until it speaks on a new link.

Letting the witness skip to the new term's first entry would need no bound. It was not built: the witness would name that entry as committed before its own disk has it.

**Test.** Three in `LastingFaultsTest`, whose names start with `declarationFrees`. `SmallWitnessScriptsTest` has the feed. Each part of the fix has a case that fails without it. The tester's script, with a witness of 8 MB, now trades 1.2 s after `site-gone`.

**Cost.** None with a witness of 32 MiB a lane or more. With less, a lane commits at most a quarter to a half of its share in one round trip.
A witness whose disk another program fills while that much is uncommitted needs room again, like any full disk. So may a small disk that the leader has not heard of since its own start, if no quota is set.
