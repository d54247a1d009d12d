# A bust named a correction that still waited

**Found by** a model testing the gateway.

**Seen.** An old fill was corrected and then busted in one resend. The bust was never booked.

**Cause.** It waited for a disk to have the correction's ID, which only memory ever had.

**Fix.** A report waits behind any waiting report with which it shares an ID, and is read after it. The books do not count as complete meanwhile.

**Test.** `OldFillsTest.aBustMayNameACorrectionThatStillWaits`.

**Cost.** It waits for cluster version 4.
