# A repeated flatten said "stays paused" of a running strategy

**Found by** a model testing the firm's book.

**How it showed.** A flatten was repeated after `resume`, and exited with 0.

**Cause.** The answer was that of the first request.

**Fix.** A repeat asks the lane's leader whether the strategy is paused. If not, it says so and exits with 1.

**Test.** `RepeatedRequestsTest.aRepeatedFlattenSaysThatItsStrategyWasResumed`.

**Cost.** Nothing.
