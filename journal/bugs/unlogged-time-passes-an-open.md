# UNLOGGED: log time passed an open that was not logged

**Found by** the test of CO5's fix, once `4de5106d` had shifted its timing.

**Seen.** Both log nodes were cut off from the exchange through a night. Log time went 2 s past the open.

**Cause.** An open is dated when it is journaled, but echoes named it only once it was durable. A ping between the two was answered with a time of the new day, as if of the old one.
That moved log time just past the open. The workers took this for proof that the open was logged, and told all later times too.

**Fix.** The exchange answers such a ping once the open is durable.

**Test.** `DayScriptsTest.logTimeDoesNotPassAnOpenThatIsNotLogged`, as it was before it was marked.

**Cost.** At an open, an echo can wait for one sync.

**At a FIX venue.** A gateway has the same window, while an open is being committed. From version 4, its echo on a closed market names its log's time, which no later open precedes, and a worker tells the lane only earlier times.
The test is `DayScriptsTest.logTimeDoesNotPassAGatewaysOpenThatIsNotLogged`.

**Leads, from reading.** A gateway may have applied neither a close nor the open right after it. With a venue whose session outlasts the day, an echo names that venue's close and not the open. A heartbeat of the reports may bear exactly the open's time.
