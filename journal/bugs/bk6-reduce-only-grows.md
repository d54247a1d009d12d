# A flat reduce-only strategy grew to 27,000 shares

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** It opened 1,000 shares as the hedge of a group that had ordered 10, and tripled that each round.

**Cause.** What a leg lacked was its order less its fills, and closing orders made those fills negative. Orders that
named the group on the other side did the same.

**Fix.** A leg lacks only what it has never got. Unnamed closing orders no longer count, and a leg whose fills were
taken back by name under reduce-only lacks nothing. So all named hedges of a leg together stay within its order.

**Test.** `EvasionTest`. Without the rule, its searching strategy gets past the bound in 17 of 20 seeds.

**Cost.** A hedge that restores a closed leg must fit in the general allowance. It takes effect from cluster version 4.
