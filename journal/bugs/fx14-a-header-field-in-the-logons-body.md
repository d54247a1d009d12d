# FX14: `logon_tags` put a header field into the body

**Found by** a model testing the gateway.

**Seen.** With `logon_tags = { 50 = "DESK" }`, a venue on QuickFIX/J refused every Logon.

**Cause.** A Logon's tag went into the header only if `header_tags` had the same number.

**Fix.** The standard header's sub IDs, location IDs and fields for a third party always go there.

**Test.** `LoginSettingsTest.aLogonsOwnHeaderFieldStandsBeforeItsBody`.
