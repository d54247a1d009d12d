# TF5: a cancel behind a pending one held a hedge

**Found by** a model testing the fix of TF3. The venue kept a cancel pending on one login. The strategy then cancelled its order on the other, and hedged. The hedge waited over 20 s.

**Cause.** The second cancel had to wait for the first login, but that was no reason for it to step aside.

**Fix.** From version 4 it is one, so the gateway rejects that cancel and sends its own. A replace in its place is rejected too, and its order stays.

**Test.** `ThrottleTest.norForACancelOnTheOtherLoginThatWaitsBehindThat`.
