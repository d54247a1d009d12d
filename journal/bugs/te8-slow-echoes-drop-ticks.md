# Slow echoes made punctual ticks look late

**Found by** a model testing the fixes of this round, before any release.

**Seen.** A venue with whole seconds echoed after 0.8 s. A third of its quotes were dropped.

**Cause.** The fix of K207 allowed an echo only the Logon's round trip.

**Fix.** It allows the quickest echo's, and measures anew when data overtakes the echoes. A refusal of a TestRequest ends them.

**Test.** `WholeSecondsTest.slowOrRefusedEchoesCostNoTicks`.

**Cost.** At a venue that refuses them, a delay within its second goes unseen as before.
