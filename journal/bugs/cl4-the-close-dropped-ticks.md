# CL4: the close dropped the day's last ticks

**Found by** a model testing the connectors. The ITCH lines lost a second of packets around the close. They were repaired, but strategies heard neither them nor a gap.

**Cause.** A feed that had been heard within 2.5 s was taken as complete up to 50 ms ago. A feed that was over 50 ms late lost its last ticks in the same way.

**Fix.** `FeedClock` keeps what is proven apart from what is presumed. Only a message's time, or a packet that shows that nothing is missing, proves anything, and the feed's lateness is taken off. The close waits for that proof, and tells a gap after 3 s.

**Cost.** On a quiet feed, strategies hear the close up to one heartbeat later.

**Tests.** In `feed.SessionsTest`: `theCloseWaitsForTicksThatWereLostJustBeforeIt` and `theCloseWaitsForALateFeed`.
