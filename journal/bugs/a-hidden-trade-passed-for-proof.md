# A hidden trade passed for proof of the best price

**Found by** a model reading the ITCH handler against Nasdaq's order types. No recording shows it.

**Seen.** The reference market was changed so that hidden trades can lie behind the best shown price. Five of its runs then heard false quotes after a loss.

**Cause.** [After a loss](k205-partial-books-gave-false-quotes.md), a hidden trade counted as proof that no better order rests. Orders at the midpoint may trade only with each other, while a shown odd lot is better.

**Fix.** Only the execution of a shown order proves anything. Leaving out just the trades at half a cent was rejected, since a midpoint can be a whole cent. Beside a handler of 0.5.0 the old reasoning holds, because both must give the same ticks. If the books are partial when the other handler's release changes, the numbers leap.

**Test.** `ReferenceMarketTest` and `OlderTwinTest`.

**Cost.** Quotes come back more slowly. In the lab, whose trades are all hidden, they do not come back.
