# A burst made a site lose its proposals again and again

**Found by** the project's own audit, in the heavy storm 999044.

**Seen.** After the venue restarted, 417 intents expired on a healthy cluster. Ticks took 220 to 250 ms to reach their lanes for seconds, in bunches 120 ms apart, while no gateway thread was half busy.

**Cause.** A follower's proposals were dropped when its link held a window of them, which was 128 KB there. The leader takes none behind a gap. After half a failure timeout the follower sent 2,048 again, which overflowed the link again.

**Fix.** A proposal waits until the link has room.

**Test.** `WithdrawalTest.aBurstOfReportsMakesNoOrderLate`.

**Cost.** None.

**A wrong guess.** [Revoked epochs](k401-lateness-revokes-the-epoch.md) had been taken for the whole cause.
