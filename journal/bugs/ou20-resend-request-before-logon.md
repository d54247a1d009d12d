# A ResendRequest before the Logon counted as a refusal

**Found by** a model testing what comes from outside.

**How it showed.** The login never opened.

**Cause.** Any first message but a Logon ended the connection.

**Fix.** An order login takes the ResendRequest.

**Test.** `SessionQuirksTest.aResendRequestMayComeBeforeTheLogon`

**Cost.** None.
