# FX8: a retired login kept the status at `NOT READY`

**Found by** a model testing the gateway.

**Seen.** One of two logins was retired on a day on which it had a fill. One site held both, and the status waited for a handover that never came.

**Cause.** The status counted the retired login, which stays connected for its busts. `Handback` did not.

**Fix.** `Handback` counts each login that is still needed, and gives a retired one away first.

**Test.** `LoginSettingsTest.aRetiredLoginStaysForTheBustsOfItsDayAndCanBeListedAgain`.
