# Restore brought back a halt that had been lifted

**Found by** a model testing the operator's tools.

**How it showed.** A halt of all was lifted by its ID while one strategy had its own, and another strategy was deployed later. The halt came back.

**Cause.** `restore` applied a lane's halts from its start to every name. Such a lift names only the strategies of its time.

**Fix.** It starts at the strategy's deployment, behind which the lane logs all that binds it.

**Test.** `RestoredIdentityTest.aLiftedHaltStaysLiftedAndALostTrailFreesNobody`.

**Cost.** Nothing.
