# FX16: maintenance logged out of a login that nobody could take

**Found by** a model testing the gateway.

**Seen.** `maintenance begin` logged out of the only order login within `logon_gap` of its Logon. Neither site could log on, so nothing traded for the rest of the gap.

**Cause.** Neither maintenance nor the spreading of logins asked `LogonBudget` before a Logout. A site that had just started also counted the gap from its own start, which is the usual case in a rolling restart.

**Fix.** Both give a login up through `LoginSlot.offer`, which waits until a Logon is allowed. The command names the gap while it waits. A site dates an open order login's Logon by the log.

The budget now also counts a connection that began and ended between two polls. A site that woke from a pause had missed such a Logon, and logged on within the gap (RK7). A model testing that found a restarted site waiting a whole gap for a Logon of long ago, so such a Logon is dated by its claim in the log.

**Cost.** `maintenance begin` can take up to `logon_gap` longer.

**Left.** The log's time stands while both log nodes are down. If they stop within the gap, the login still waits a whole gap after their start. A test of that case failed, and was not kept.

**Test.** `MaintenanceTest.aLoginMovesOnlyOnceItsNextLogonIsAllowed`. RK7 and the dating by the claim have none.
