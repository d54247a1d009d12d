# Status requests passed the throttle

**Found by** a model checking the record of requests.

**How it showed.** With `messages_per_second = 50`, a login sent 80 in a second to a slow venue.

**Cause.** Status requests and requests that were written again were counted, but never waited.

**Fix.** The connection holds every application message to the rate. From version 4 a status request also gets its
number only when there is room.

**Test.** `ThrottleTest.questionsAndRepeatsKeepTheRate`

**Cost.** A repeat that waits can become too old, which costs a new logon.
