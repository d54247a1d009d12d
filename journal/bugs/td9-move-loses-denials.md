# A move lost a strategy's last denials

**Found by** a model testing the operator's tools in this round.

**How it showed.** `strategies` counted 51 denials, and `export denials` 1.

**Cause.** The counts were logged every 10 s, and not when a replica was dropped.

**Fix.** A worker logs them as it lets a replica go.

**Test.** `DenialRecordTest`.

**Cost.** None.
