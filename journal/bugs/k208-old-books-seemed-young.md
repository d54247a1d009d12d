# K208: a worker whose wall clock was behind understated the age of its books

**Found by** a model checking the known issues. The worker restarted in a site that was cut off.

**Cause.** Until the venue's first echo it had only its wall clock.

**Fix.** A log node whose log has stood for a second tells each new worker a time that the venue has surely reached: log time, plus seven eighths of the time since. The worker takes the later of that and its wall clock.

That left the age an eighth too low, and counted from the log node's start if that had restarted too. From version 4 the log node also sends its best estimate:
the later of its wall clock, and log time plus all the time since. Only the ages that people see go by it.

**Limit.** If both nodes restart and both wall clocks are behind, nothing in the site knows the time. A log node whose wall clock is ahead makes books seem older, until the worker's first echo.

**Test.** `LateReportsTest.soDoesOneWhoseWallClockIsBehind` and `itsLogNodeTellsItTheWholeAge`.
