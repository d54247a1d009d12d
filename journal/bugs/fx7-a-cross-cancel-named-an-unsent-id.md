# FX7: a cancel through another login named a replace that never arrived

**Found by** a model testing the gateway.

**Seen.** A venue that checks OrigClOrdID refused a halt's cancel as unknown. No second cancel went, and the order rested until its login was back.

**Cause.** The cancel named the order's last request. A refusal as unknown, or eight tries, ended the attempts for good.

**Fix.** From cluster version 6 the tries name the accepted ID and then each replace in doubt. A round that fails is followed by another after 8 s, until the venue calls the order cancelled or its login is back.

A model testing this fix found two faults in it. Endless rounds took all of the surviving login's rate, so that its own orders were not cancelled. A repeat now waits while that login has a cancel of its own due. New rounds begin for 16 orders at a time, while half of its rate is free. And a refusal that called the old ID cancelled ended the tries, though a replace may have succeeded that ID.

**Cost.** An order that the venue no longer knows gets a cancel every 8 s while its login is lost, within the rate of the gateway's own requests.

**Tests.** `CrossCancelTest.eachIdThatTheOrderMayHaveIsTriedUntilItHasEnded` and `repeatsLeaveTheRateToTheSurvivingLoginsOwnCancels`.
