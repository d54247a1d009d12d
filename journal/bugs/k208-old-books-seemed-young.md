# K208: a worker whose wall clock was behind understated the age of its books

**Found by** a model checking the known issues. The worker restarted in a site that was cut off.

**Cause.** Until the venue's first echo it had only its wall clock.

**Fix.** A log node whose log has stood for a second tells each new worker a time that the venue has surely reached: log time, plus seven eighths of the time since. The worker takes the later of that and its wall clock.

**What remains.** With such a clock the age may be an eighth too low. If the log node restarted too, the age counts from its start.

**Test.** `LateReportsTest.soDoesOneWhoseWallClockIsBehind`.
