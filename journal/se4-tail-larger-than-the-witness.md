# SE4: `site-gone` could not free a small witness after a new term

Found by the simulator (seeds 115768 and 1795 at the time). With a site away and the witness full, the leaders went on appending, and then a new term began. Nothing ever committed again.

**Cause.** A term commits only once its first entry is at two members. That entry lay behind more uncommitted log than the witness could hold, and the witness drops only what is committed.

**Fix.** A leader leaves at most half of its lane's share of the witness uncommitted (`WitnessShare`). The first form knew only the configured quota, and began only once the other site counted as away.
So a small disk stayed full, and so did a small quota after a burst. The witness now says how much it can hold, if that is under 32 MiB a lane.
Its quota and its disk's size always bind. What other programs have taken of its disk binds only while the other site stores nothing, or a full witness would slow two sound sites.

Letting the witness skip to the new term's first entry would need no bound. It was not built: the witness would name that entry as committed before its own disk has it.

**Test.** Three in `LastingFaultsTest`, whose names start with `declarationFrees`. Each fails without its part of the fix.

**Cost.** None with a witness of 32 MiB a lane or more. With less, a lane commits at most a quarter to a half of its share in one round trip.
A witness whose disk another program fills while that much is uncommitted needs room again, like any full disk.
