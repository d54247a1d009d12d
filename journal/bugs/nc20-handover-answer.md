# NC20: a site that is handed over steps in, against C10

Found by the tester of the core. `handover north` answered that no strategy emits from North until it is undone. But North sent 322 orders while
South's worker was paused for 3 s, and 316 in 0.2.0.

**Cause.** A handover is a preference, so that a crash of the other site does not stop trading. C10 read strictly and the required takeover cannot both
hold then.

**Fix.** The answer, the dialog and the manual now say what happens. The behaviour stays, since the takeover comes first and `halt` stops orders. So C10
as worded stays broken.

**Test.** `DashboardTest` reads the answer. `RecoveryScriptsTest.siteThatIsHandedOverSendsNothingThoughItsTwinIsDown` is expected to fail.

**Cost.** None.
