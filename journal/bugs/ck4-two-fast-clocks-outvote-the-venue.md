# CK4: two fast clocks outvote the venue (open)

**Found by** a model testing the core under load.

**Seen.** Both log nodes start with wall clocks that are equally fast, as with one bad time server, before the venue takes Logons. Every order on a tick then expires, also after the clocks are put right. With 10 minutes, a restart of both does not help, since the log holds that time.

**Cause.** `GatewayClock.onReading` makes the wall clock final once the other site agrees, and no longer hears the venue's Logon. The log's time never goes back.

**Not tried.** The gateway could log no time before it has heard a venue, but a calendar must turn days while every venue is closed. Or it could measure ages by the venue's clock apart from the log's time.

**Test.** `GatewayClockTest.andTwoThatAreEquallyFast`, expected to fail.
