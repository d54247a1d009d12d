# NO25: "safe to stop" ignored a witness that stalls now and then

Found by the tester of the operator's tools, in [the fix of PR5](pr5-slow-witness.md). The witness stalled for 0.9 s in every 4 s. A log node was called safe to stop, and 88 intents expired in the next 20 s.

**Cause.** `RemainingWay` added up the means of the last two seconds, and `maintenance` takes the first look that shows no obstacle.

**Fix.** Each member remembers for 15 s how long a disk or a round trip has stalled at least twice (`Stalls`). A peer's pauses show in the round trips to it. If such a stall and the remaining way together outlast the shortest age limit, that is an obstacle.

**Test.** `StallingMemberTest`. In the tester's script, `maintenance begin` now refuses and names the stalls.

**Cost.** After two such stalls, `maintenance` waits and `SiteCannotBeLost` stands for 15 s. One stall does not count, nor do stalls that are further apart.
