# A bust made room that a replace then used again

**Found by** a model running storms at a venue that busts fills.

**Seen.** A bust crossed a replace, whose total still counted the fill. A position could pass its limit.

**Cause.** Position and excess together are what the strategy meant. But it heard of the bust first, and could use that room for another order before the replace's answer showed the excess.

**Fix.** While an order has a replace on its way, its busted shares count as working.

**What failed.** The gateway first held such a bust until the replace was answered. The audit's storm 980801 showed that later fills then passed it, so the books had positions that the venue never had. That was taken out.

**Test.** `CrossedReplaceTest`.

**Cost.** An order near the limit can be denied for that round trip. It waits for cluster version 4.
