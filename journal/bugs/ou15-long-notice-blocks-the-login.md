# A long notice kept a login reconnecting

**Found by** a model testing what comes from outside.

**How it showed.** The fill behind a News message of 5,000 bytes was never booked.

**Cause.** A value past its limit counted as a passing fault, and the venue sent it again.

**Fix.** Free text is shortened. A message that is still too long, twice, stops the login, which names its number.

**Test.** `SessionQuirksTest.longTextHoldsUpNoFill`

**Cost.** None.
