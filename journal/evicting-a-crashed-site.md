# Evicting a crashed site early

**Problem.** The gateway freed a silent site's logins after 500 ms of its own counting, which equals the usual age limit. Its log knows of a crash within one failure timeout.

**Options,** from a review's trial in the simulated rig. Evicting whenever the log calls the site down failed four tests, since a short pause then costs its logins. So the direct link must have closed as well, which shows that the process has ended. A lost order login then reopened in 95 ms instead of 545. A power loss closes no link, and still takes 500 ms.

The log orders the eviction, so a wrong one costs only time. `LostHolderTest` has both cases.
