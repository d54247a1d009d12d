# FX9, FX10 and RK5: any failed Logon was the venue's verdict on the heartbeat

**Found by** a model testing the gateway, and by one checking clients' records.

**Seen.** After a standby's refusal, or a Logon that found its login busy, the login ran at a heartbeat of 30 s. A silent site then cost 90 s, and the status said less. With two addresses, the main one could be asked for 1 s for ever, and never open.

**Cause.** One doubt covered all addresses and turned at each failure, as the address did. A site that had not held a login knew nothing of the other site's success. The status went by the search, not by the sessions.

**Fix.** Each address has its own doubt. From cluster version 6 the log has each order session's heartbeat, as asked and as the venue's Logon names it. A heartbeat that either site has had taken is doubted only after 30 failures at one address. The status gives the longest that a login has.

**Left.** A cluster's very first Logon that is dropped without a word still counts against 1 s, since a refusal looks the same.

**Tests.** `LogonTest.aBusyLoginCostsTheOtherSiteNoShortHeartbeat` and `LoginSettingsTest.aStandbyThatHangsUpHidesNoHeartbeatFromTheMainAddress`.
