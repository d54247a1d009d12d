# A bust made room that a replace then used again

**Found by** a model running storms at a venue that busts fills.

**Seen.** A bust crossed a replace, whose total still counted the fill. A position could pass its limit.

**Cause.** Position and excess together are what the strategy meant. But it heard of the bust first, and could use that room for another order before the replace's answer showed the excess.

**Fix.** The gateway holds such a bust until the replace is answered, so the limits count the excess first. It waits 2 s at most, since a venue may keep a replace pending through a trading halt; beyond that the gap remains.

**Test.** `TradesTest.aReplaceThatABustHasCrossedIsTrimmedToWhatWasAsked`.

**Cost.** Such a bust is heard up to a round trip later. It waits for cluster version 4.
