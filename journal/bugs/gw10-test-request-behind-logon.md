# A TestRequest behind the Logon got no answer

**Found by** a model testing the gateway.

**How it showed.** A venue that insists on the echo logged the gateway out each time.

**Cause.** Nothing may take a number before the cut, so the Heartbeat was dropped.

**Fix.** It is sent after the cut.

**Test.** `SessionQuirksTest.aTestRequestStraightBehindTheLogonIsAnswered`

**Cost.** None.
