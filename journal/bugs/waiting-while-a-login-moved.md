# WAITING: a desk showed trading strategies as waiting for the venue

**Found by** the project's own audit, in the heavy storm 999043.

**Seen.** The venue's answers did not reach North, though North's orders reached the venue. After 1 s the login moved, which took about 30 ms. A desk looked just then, and showed `waiting` for half a second.

**Cause.** A strategy counted as held once any request on a stalled or closed login was 0.5 s old, although later ones still went out. Which site the desk was at did not matter.

**Fix.** It counts as held only if it has also sent nothing there for 250 ms.

**Test.** `SessionTest.aStrategyIsNotCalledHeldWhileItsOrdersStillGoOut`.

**Cost.** A busy strategy whose login is cut both ways shows as waiting after 1.25 s, in place of 0.5 s. `LoginDown` still comes after 0.5 s. If all of a venue's logins are silent for that long, so does `waiting`, since the gateway cannot tell which way is cut.
