# A low bid opened a group's limit

**Found by.** A model testing the firm's book, on real processes.

**How it showed.** In a book of 1.00 bid and 100.00 offered, a buy for 5,000,000 passed a limit of 100,000 if the bid
had ticked last.

**Cause.** Orders and positions counted at the last tick of any kind.

**Fix.** What orders would open counts at the higher side of the book. Valuing only the order would let the next one
pass once it had filled, so a position counts for its cost while that side is as high. Valuing all positions at the
higher side was rejected, since one stub offer would put a group over its limit.

**Test.** `EvasionTest.noOrderPassesAShareWhicheverSideTickedLast`, all 20 seeds of which fail without the rule.

**Cost.** A group uses up to a spread more of its limits. Under a stub offer, opening orders count at that offer. It
takes effect from cluster version 4.
