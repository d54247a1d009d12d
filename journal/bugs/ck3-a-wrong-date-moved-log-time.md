# One site's wrong date moved log time

**Found by** a model testing the core, on real processes.

**Seen.** One site's wall clock was a day ahead when an ITCH session began. Log time leapt a day, orders 4 s old passed a limit of 0.5 s, and nothing traded once the clock was right.

**Cause.** ITCH gives only the time of day. The handler took the date from its machine, and believed any time that the machine had reached. The other site then took over its later numbering.

**Fix.** Once the venue's clock has been seen to run, the machine's counts only from that time to 60 s beyond it. A handler that has dated a session before it heard the venue serves nothing if the date proves wrong, raises `FeedTimeWrong`, and is ignored by its twin.

**Options.** The venue's clock alone will not do, since a gateway that has just restarted tells the time at which it stopped.

**Cost.** A handler that started on a wrong date needs a restart of its node, with the clock put right.

**Tests.** `SessionsTest.aSitesWrongClockDoesNotDateANewSession` and `aHandlerThatHadOnlyAWrongClockToGoByServesNoLaneAndLeadsNoTwin`.
