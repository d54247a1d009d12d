# A correction outlived set-positions

**Found by** a model testing the firm's book.

**Seen.** `adjust AAA=+100` and then `set-positions AAA=500` gave 600, though nothing had filled.

**Cause.** Every adjustment was booked among today's fills.

**Fix.** An adjustment with no price corrects a quantity, so `set-positions` takes it back, with its profit. One with a price is a trade, and still adds: dropping that would lose a trade by phone whenever the start of the day was corrected.

**Test.** `ManualTest.aPositionThatIsSetReplacesCorrectionsButNoTrade`.

**Cost.** Two words a symbol, from cluster version 4.
