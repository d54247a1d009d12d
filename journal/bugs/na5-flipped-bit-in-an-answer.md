# NA5: `positions` gave a flipped bit as the position

Found by the tester of the answers. After one bit had flipped in a standby, `positions` said 4,972,081 shares for 777,777, with exit code 0.

**Cause.** The worker asked whether the replica was sound before it read it, and that very read found the damage.

**Fix.** Listings, books, the status, `inspect` and rehearsals are checked after the read, and withheld if it found damage. The twin then answers.

**Test.** `WrongStateTest.noAnswerThatAFlippedBitHasTouchedLeaves`, which fails on the code before the fix.

**Rerun.** With the same flip on real processes, `positions` says 777,777.

**Cost.** None on the way of an order.
