# A clock that was 30 ms ahead voided the other site's leases

**Found by** the simulator, in seeds 857 and 613 of `sim --fix` at `c55aa1f4`.

**Seen.** In 857, North's worker had no lease for 38 s after the faults had ended.

**Cause.** South's gateway followed, and its own time was 30 ms ahead of North's and the venue's. Each of its readings, ten a second, pulled North's clock up. North [gave that lead back](gw13-one-timestamp-ahead.md) in between, since the venue did not bear it out. Its workers saw the time leap, took that for a standstill of their own clocks, and dropped their leases. That seed renewed only every 175 ms, so no lease was ever valid.

**Fix.** From version 4 a reading also gives the site's own time, without pulls. A lead is not given back below that. So the sites still cannot bear out each other's pulls.

**Test.** `UnequalClocksTest`. Seed 857 holds at `c55aa1f4` with this fix alone.

**Cost.** Eight bytes in each reading. Orders age by the clock that is ahead at both sites, as they already did when that was the leader's.

## Seed 613 is no bug

The strategy traded from its twin throughout. Both workers kept stalling until the close at 21 s, at a venue whose timestamps strayed. Amid such noise the `Judge` makes no move home for 25 s after the last stall. The simulator allows about 31 s from the end of its faults, which was 14 s, and a venue's quirks outlast those. With more patience that build goes home by itself. The simulator's limit is unchanged.
